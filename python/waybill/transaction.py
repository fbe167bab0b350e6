"""A transaction that remembers what its steps were planned on, and what they asked for."""

from __future__ import annotations

import copy
import hashlib
import uuid
from collections.abc import Iterator
from contextlib import contextmanager
from typing import TYPE_CHECKING, Any

from pyiceberg.expressions import AlwaysFalse, AlwaysTrue, And, BooleanExpression, Not, Or
from pyiceberg.expressions.parser import parse
from pyiceberg.manifest import ManifestEntry
from pyiceberg.table import ALWAYS_TRUE, CreateTableTransaction, StagedTable, Table, Transaction, UpsertResult
from pyiceberg.table.metadata import TableMetadata
from pyiceberg.table.refs import MAIN_BRANCH, SnapshotRef
from pyiceberg.table.snapshots import ADDED_DATA_FILES, Operation, Snapshot, Summary
from pyiceberg.table.update import (
    AddSnapshotUpdate,
    AssertLastAssignedFieldId,
    AssertRefSnapshotId,
    AssertTableUUID,
    RemoveSnapshotRefUpdate,
    SetCurrentSchemaUpdate,
    SetSnapshotRefUpdate,
    TableRequirement,
    TableUpdate,
    UpdatesAndRequirements,
    update_table_metadata,
)
from pyiceberg.table.update.snapshot import (
    UpdateSnapshot,
    _DeleteFiles,
    _FastAppendFiles,
    _MergeAppendFiles,
    _OverwriteFiles,
    _SnapshotProducer,
)
from pyiceberg.typedef import EMPTY_DICT, Record

from waybill.files import vet
from waybill.filters import same_as, two_valued
from waybill.old_specs import with_typed_specs
from waybill.resender import stating
from waybill.rows import without_foreign_ids
from waybill.settings import without_class_to_load

if TYPE_CHECKING:
    import pyarrow as pa

WRITER = "waybill.writer"
_SEQUENCE = "waybill.writer-sequence"
STEPS = "waybill.writer-steps"


class WaybillTransaction(Transaction):
    """Its table object may move on while it is open, so it plans on one version, and asserts that one."""

    def __init__(self, table: Table, autocommit: bool = False) -> None:
        super().__init__(table, autocommit)
        self._begin()

    def _begin(self) -> None:
        self._base: TableMetadata | None = None
        # By these the catalog tells a writer's rerun from another change under its number.
        self._steps: list[str] = []
        self._additions = 0
        # Whether a call has asked for rows to go, even if it found none.
        self._removes = False
        self._in_step = False
        self._step_branch = MAIN_BRANCH
        # During a call that names no branch: how many updates came before it.
        self._chain_start: int | None = None
        self._branches_read: set[str] = set()
        # By writer and branch: the number in its last snapshot, and the properties of a later call that made none.
        self._kept: dict[tuple[str, str | None], str | None] = {}
        self._idle: dict[tuple[str, str | None], dict[str, str]] = {}

    @property
    def table_metadata(self) -> TableMetadata:
        metadata = without_class_to_load(update_table_metadata(self._planned_on(), self._updates))
        metadata = with_typed_specs(metadata)
        if self._chain_start is not None:
            metadata = _as_if_published(self._updates[self._chain_start :], metadata)
        return _as_read_on(self._step_branch, metadata) if self._in_step else metadata

    def _planned_on(self) -> TableMetadata:
        """The version that it first looked at."""
        if self._base is None:
            self._base = self._table.metadata
        return self._base

    def append(
        self, df: pa.Table, snapshot_properties: dict[str, str] = EMPTY_DICT, branch: str | None = MAIN_BRANCH
    ) -> None:
        super().append(self._own(df), snapshot_properties, branch)

    def overwrite(
        self,
        df: pa.Table,
        overwrite_filter: BooleanExpression | str = ALWAYS_TRUE,
        snapshot_properties: dict[str, str] = EMPTY_DICT,
        case_sensitive: bool = True,
        branch: str | None = MAIN_BRANCH,
    ) -> None:
        with self._chained(branch):
            super().overwrite(self._own(df), overwrite_filter, snapshot_properties, case_sensitive, branch)

    def _own(self, df: pa.Table) -> pa.Table:
        return without_foreign_ids(df, self.table_metadata)

    def delete(
        self,
        delete_filter: str | BooleanExpression,
        snapshot_properties: dict[str, str] = EMPTY_DICT,
        case_sensitive: bool = True,
        branch: str | None = MAIN_BRANCH,
    ) -> None:
        # An overwrite comes here too.
        rows = parse(delete_filter) if isinstance(delete_filter, str) else delete_filter
        with self._step(_words(rows), snapshot_properties, branch):
            exact = two_valued(rows, self.table_metadata.schema(), case_sensitive)
            super().delete(exact, snapshot_properties, case_sensitive, branch)

    def upsert(
        self,
        df: pa.Table,
        join_cols: list[str] | None = None,
        when_matched_update_all: bool = True,
        when_not_matched_insert_all: bool = True,
        case_sensitive: bool = True,
        branch: str | None = MAIN_BRANCH,
        snapshot_properties: dict[str, str] = EMPTY_DICT,
    ) -> UpsertResult:
        options = (when_matched_update_all, when_not_matched_insert_all, case_sensitive)
        with self._step(f"upsert {sorted(join_cols or [])} {options}", snapshot_properties, branch):
            return super().upsert(self._own(df), join_cols, *options, branch, snapshot_properties)

    def dynamic_partition_overwrite(
        self, df: pa.Table, snapshot_properties: dict[str, str] = EMPTY_DICT, branch: str | None = MAIN_BRANCH
    ) -> None:
        # PyIceberg partitions the rows by the table object's spec, and finds what they replace by the transaction's.
        table = self._table
        planned = copy.copy(table)
        planned.metadata = self.table_metadata
        self._table = planned
        try:
            super().dynamic_partition_overwrite(self._own(df), snapshot_properties, branch)
        finally:
            self._table = table
        self._note_run(snapshot_properties, branch)

    def _build_partition_predicate(self, partition_records: set[Record]) -> BooleanExpression:
        """PyIceberg names a nested source by its last part, which may be another column."""
        table = self.table_metadata
        sources = [str(table.schema().find_column_name(field.source_id)) for field in table.spec().fields]
        partitions = (
            And(AlwaysTrue(), AlwaysTrue(), *(same_as(source, values[n]) for n, source in enumerate(sources)))
            for values in partition_records
        )
        return Or(AlwaysFalse(), AlwaysFalse(), *partitions)

    def update_snapshot(
        self, snapshot_properties: dict[str, str] = EMPTY_DICT, branch: str | None = MAIN_BRANCH
    ) -> UpdateSnapshot:
        # Inside a step, the step notes the run once all of it has succeeded.
        kind = _Update if self._in_step else _NotedUpdate
        return kind(self, self._table.io, branch, snapshot_properties)

    def commit_transaction(self) -> Table:
        for (_, branch), snapshot_properties in list(self._idle.items()):
            # It found nothing to change there. Only a snapshot keeps its number, and so stops a rerun that finds more.
            self._in_step = True
            with self._append_snapshot_producer(snapshot_properties, branch):
                pass
        self._assert_branches_read()
        named = [summary for summary in _summaries(self._updates) if summary[WRITER] is not None]
        # A rerun may lack steps, so a plain append or delete would pass for the rerun of an overwrite.
        prefix = "refill-" if self._removes and Operation.APPEND.value in self._steps else ""
        steps = ",".join(prefix + step for step in self._steps) if named else ""
        for summary in named:
            summary[STEPS] = steps
        with stating(steps):
            table = super().commit_transaction()
        self._begin()
        return table

    def _assert_branches_read(self) -> None:
        """A step that finds nothing to do stages nothing, but that too is right only for the version that it read."""
        for branch in sorted(self._branches_read - self._asserted_refs()):
            head = self._planned_on().refs.get(branch)
            expected = {"ref": branch, "snapshot-id": head and head.snapshot_id}
            self._requirements += (AssertRefSnapshotId.model_validate(expected),)
        if self._branches_read and not self._updates:
            # PyIceberg sends no commit without updates.
            latest = self._table.catalog.load_table(self._table.name()).metadata
            for requirement in (AssertTableUUID(uuid=self._planned_on().table_uuid), *self._requirements):
                requirement.validate(latest)

    @contextmanager
    def _step(self, words: str, snapshot_properties: dict[str, str], branch: str | None) -> Iterator[None]:
        """A call whose snapshots depend on what it finds, so that the call itself is the step."""
        if self._in_step:
            yield
            return
        self._in_step = True
        self._step_branch = branch or MAIN_BRANCH
        try:
            with self._chained(branch):
                yield
        finally:
            self._in_step = False
        self._branches_read.add(branch or MAIN_BRANCH)
        self._steps.append(hashlib.sha256(f"{self._additions} {branch} {words}".encode()).hexdigest()[:8])
        self._note_run(snapshot_properties, branch)

    @contextmanager
    def _chained(self, branch: str | None) -> Iterator[None]:
        """With no branch, PyIceberg builds each snapshot of a call on main, so that none has the call's result."""
        outer = self._chain_start
        if branch is None and outer is None:
            self._chain_start = len(self._updates)
        try:
            yield
        finally:
            self._chain_start = outer

    def _note_run(self, snapshot_properties: dict[str, str], branch: str | None) -> None:
        """For a call that removes what it finds, and so may make no snapshot."""
        self._removes = True
        writer = snapshot_properties.get(WRITER)
        if writer is not None and self._kept.get((writer, branch), "") != snapshot_properties.get(_SEQUENCE):
            self._idle[writer, branch] = dict(snapshot_properties)

    def _note_kept(self, updates: tuple[TableUpdate, ...]) -> None:
        """PyIceberg stages a snapshot together with the move of its branch, if it has one."""
        branch = next((each.ref_name for each in updates if isinstance(each, SetSnapshotRefUpdate)), None)
        for summary in _summaries(updates):
            if (writer := summary[WRITER]) is not None:
                self._kept[writer, branch] = summary[_SEQUENCE]
                self._idle.pop((writer, branch), None)
        removed = {each.ref_name for each in updates if isinstance(each, RemoveSnapshotRefUpdate)}
        self._idle = {place: run for place, run in self._idle.items() if place[1] not in removed}

    def _stage(self, updates: tuple[TableUpdate, ...], requirements: tuple[TableRequirement, ...] = ()) -> Transaction:
        super()._stage(updates, requirements)
        # PyIceberg asserts only the first ref that a transaction sets, and would discard rivals' work on others.
        for each in requirements:
            if isinstance(each, AssertRefSnapshotId) and each.ref not in self._asserted_refs():
                self._requirements += (each,)
        # It asserts only the schema's id, which recurs. A new column could take a dropped one's id and values.
        if any(isinstance(update, SetCurrentSchemaUpdate) for update in updates):
            last = {"last-assigned-field-id": self._planned_on().last_column_id}
            self._requirements += (AssertLastAssignedFieldId.model_validate(last),)
        for update in updates:
            if isinstance(update, AddSnapshotUpdate) and not self._in_step:
                self._note_snapshot(update.snapshot)
        self._note_kept(updates)
        return self

    def _note_snapshot(self, snapshot: Snapshot) -> None:
        summary = snapshot.summary or Summary(Operation.APPEND)
        kind = Operation(summary.operation).value
        if kind != Operation.DELETE.value:
            self._note_numbered(kind)
            self._additions += 1
        if kind == Operation.APPEND.value:
            return
        self._removes = True
        if summary[ADDED_DATA_FILES] is not None:
            self._note_numbered("rows")
        elif summary[WRITER] is None or self._removes_files(snapshot):
            # It shows no filter. Its rerun finds its files gone, so any other that removes some is new.
            self._steps.append(str(snapshot.snapshot_id))

    def _note_numbered(self, name: str) -> None:
        earlier = sum(step.startswith(name) for step in self._steps)
        self._steps.append(f"{name}@{earlier}" if earlier else name)

    def _removes_files(self, snapshot: Snapshot) -> bool:
        """An overwrite's summary also counts the files that it did not find."""
        written = [
            each for each in snapshot.manifests(self._table.io) if each.added_snapshot_id == snapshot.snapshot_id
        ]
        return any(each.deleted_files_count for each in written)

    def _asserted_refs(self) -> set[str]:
        return {each.ref for each in self._requirements if isinstance(each, AssertRefSnapshotId)}


class WaybillCreateTransaction(WaybillTransaction, CreateTableTransaction):
    """A writer's rerun may find the table and change it, so its first run states its steps here too."""

    def __init__(self, table: StagedTable) -> None:
        CreateTableTransaction.__init__(self, table)
        self._begin()


class _Update(UpdateSnapshot):
    def fast_append(self) -> _FastAppendFiles:
        return _FastAppend(Operation.APPEND, self._transaction, self._io, None, self._snapshot_properties, self._branch)

    def merge_append(self) -> _MergeAppendFiles:
        return _MergeAppend(
            Operation.APPEND, self._transaction, self._io, self._branch, None, self._snapshot_properties
        )

    def overwrite(self, commit_uuid: uuid.UUID | None = None) -> _OverwriteFiles:
        operation = super().overwrite(commit_uuid)._operation
        return _Overwrite(operation, self._transaction, self._io, commit_uuid, self._snapshot_properties, self._branch)


class _Vetted(_SnapshotProducer[Any]):
    def _commit(self) -> UpdatesAndRequirements:
        vet(self._added_data_files, self._transaction.table_metadata.schema(), self._io)
        return super()._commit()


class _FastAppend(_Vetted, _FastAppendFiles):
    pass


class _MergeAppend(_Vetted, _MergeAppendFiles):
    pass


class _Overwrite(_Vetted, _OverwriteFiles):
    _transaction: WaybillTransaction

    def _deleted_entries(self) -> list[ManifestEntry]:
        """PyIceberg leaves the id of the snapshot that added each file, so other writers' validations miss them."""
        return [
            ManifestEntry.from_args(
                status=entry.status,
                snapshot_id=self.snapshot_id,
                sequence_number=entry.sequence_number,
                file_sequence_number=entry.file_sequence_number,
                data_file=entry.data_file,
            )
            for entry in super()._deleted_entries()
        ]


class _NotedUpdate(_Update):
    def delete(self) -> _DeleteFiles:
        return _NotedDelete(
            Operation.DELETE, self._transaction, self._io, self._branch, snapshot_properties=self._snapshot_properties
        )


class _NotedDelete(_DeleteFiles):
    """The only one of PyIceberg's writes that stages nothing if it finds nothing."""

    _transaction: WaybillTransaction

    def delete_by_predicate(self, predicate: BooleanExpression, case_sensitive: bool = True) -> None:
        schema = self._transaction.table_metadata.schema()
        super().delete_by_predicate(two_valued(predicate, schema, case_sensitive), case_sensitive)

    def commit(self) -> None:
        super().commit()
        self._transaction._note_run(self.snapshot_properties, self._target_branch)


def _as_read_on(branch: str, metadata: TableMetadata) -> TableMetadata:
    """In place of a missing branch PyIceberg scans main, though the branch then starts empty."""
    return metadata if branch in metadata.refs else metadata.model_copy(update={"current_snapshot_id": None})


def _as_if_published(staged: tuple[TableUpdate, ...], metadata: TableMetadata) -> TableMetadata:
    added = [update.snapshot.snapshot_id for update in staged if isinstance(update, AddSnapshotUpdate)]
    if not added:
        return metadata
    head = SnapshotRef.model_validate({"snapshot-id": added[-1], "type": "branch"})
    return metadata.model_copy(update={"refs": metadata.refs | {MAIN_BRANCH: head}, "current_snapshot_id": added[-1]})


def _summaries(updates: tuple[TableUpdate, ...]) -> list[Summary]:
    added = [update.snapshot.summary for update in updates if isinstance(update, AddSnapshotUpdate)]
    return [summary for summary in added if summary is not None]


def _words(rows: BooleanExpression) -> str:
    """The same in every process, though a filter that is built from a set has its alternatives in any order."""
    if isinstance(rows, Not):
        return f"Not({_words(rows.child)})"
    if not isinstance(rows, And | Or):
        return repr(rows)
    operands = []
    unread: list[BooleanExpression] = [rows]
    while unread:
        operand = unread.pop()
        if isinstance(operand, And | Or) and type(operand) is type(rows):
            unread += [operand.left, operand.right]
        else:
            operands.append(_words(operand))
    return f"{type(rows).__name__}({', '.join(sorted(operands))})"
