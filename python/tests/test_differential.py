"""Waybill and PyIceberg's own rules get the same seeded work, and must agree on verdicts and rows."""

import itertools
import os
import random
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import pyarrow as pa
import pytest
from conftest import Gateway
from pyiceberg.catalog import Catalog, load_catalog
from pyiceberg.catalog.noop import NoopCatalog
from pyiceberg.exceptions import CommitFailedException, CommitStateUnknownException
from pyiceberg.io.pyarrow import PyArrowFileIO
from pyiceberg.table import CommitTableResponse, Table, Transaction
from pyiceberg.table.metadata import TableMetadata
from pyiceberg.table.snapshots import ancestors_of
from pyiceberg.table.update import AddSnapshotUpdate, TableRequirement, TableUpdate, update_table_metadata
from pyiceberg.table.update.snapshot import ManageSnapshots
from pyiceberg.types import StringType

from waybill import WaybillCatalog

SCHEMA = pa.schema([pa.field("id", pa.int64(), nullable=False), pa.field("part", pa.int64())])
STEPS = 40


class Reference(NoopCatalog):
    """One table in memory, which changes by PyIceberg's requirements and updates alone."""

    def __init__(self, metadata: TableMetadata) -> None:
        super().__init__("reference")
        self.metadata = metadata
        self.strict = True

    def load_table(self, identifier: object = None) -> Table:
        return Table(("reference", "rows"), self.metadata, "unwritten", PyArrowFileIO(), self)

    def commit_table(
        self, table: Table, requirements: tuple[TableRequirement, ...], updates: tuple[TableUpdate, ...]
    ) -> CommitTableResponse:
        for requirement in requirements:
            requirement.validate(self.metadata)
        if not self.strict:
            updates = tuple(self.renumbered(updates))
        try:
            self.metadata = update_table_metadata(self.metadata, updates)
        except ValueError as stale_sequence_number:
            raise CommitFailedException from stale_sequence_number
        return CommitTableResponse.model_validate({"metadata": self.metadata, "metadata-location": "unwritten"})

    def renumbered(self, updates: tuple[TableUpdate, ...]) -> Iterator[TableUpdate]:
        """A commit to another branch only uses up a sequence number, so a retry would differ in nothing else."""
        numbers = itertools.count(self.metadata.next_sequence_number())
        for update in updates:
            if isinstance(update, AddSnapshotUpdate) and self.metadata.format_version > 1:
                yield AddSnapshotUpdate(snapshot=update.snapshot.model_copy(update={"sequence_number": next(numbers)}))
            else:
                yield update


@dataclass
class Job:
    """Its choices come from its number and from what it reads, so it does the same in both catalogs."""

    number: int
    kind: str
    branch: str

    @property
    def summary(self) -> dict[str, str]:
        return {"waybill.writer": f"job {self.number}", "waybill.writer-sequence": "1"}

    def rows(self, table: Table, ids: list[int] | None = None) -> pa.Table:
        ids = ids or [self.number * 10, self.number * 10 + 1]
        values = {name: [f"job {self.number}"] * len(ids) for name in table.schema().column_names}
        return pa.table({**values, "id": ids, "part": [each % 2 for each in ids]}, schema=table.schema().as_arrow())

    def prepare(self, table: Table) -> Transaction:
        transaction = table.transaction()
        ids = sorted(row["id"] for row in rows_of(table, self.branch))
        some = ids[self.number % len(ids)] if ids else 0
        # PyIceberg's upsert fails if the schema has changed since the branch's last write.
        head = table.snapshot_by_name(self.branch)
        if self.kind == "upsert" and ids and head and head.schema_id == table.schema().schema_id:
            transaction.upsert(self.rows(table, [some, -1 - self.number // 10]), ["id"], branch=self.branch)
        elif self.kind == "delete" and ids:
            transaction.delete(f"id = {some}", branch=self.branch)
        elif self.kind == "overwrite" and ids:
            transaction.overwrite(self.rows(table), f"id >= {some}", branch=self.branch)
        elif self.kind == "schema":
            transaction.update_schema().add_column(f"c{self.number}", StringType()).commit()
        elif self.kind == "spec" and table.spec().is_unpartitioned():
            transaction.update_spec().add_identity("part").commit()
        elif self.kind == "rollback":
            older = list(ancestors_of(table.current_snapshot(), table.metadata))[:2][-1]
            ManageSnapshots(transaction).set_current_snapshot(older.snapshot_id).commit()
        else:
            transaction.append(self.rows(table), self.summary, self.branch)
        return transaction


def rows_of(table: Table, branch: str) -> list[dict[str, Any]]:
    """Reading them opens every file that is live."""
    rows = table.scan().use_ref(branch).to_arrow().to_pylist()
    return sorted(({name: value for name, value in row.items() if value is not None} for row in rows), key=repr)


def lands(commit: Callable[[], object]) -> bool:
    try:
        try:
            commit()
        except CommitStateUnknownException:
            commit()
    except CommitFailedException as refusal:
        print("Refused:", refusal)
        return False
    return True


def lose_reply(forward: Callable[[], object]) -> int:
    forward()
    return 502


def can_be_rebased(stale: Table, latest: Table, branch: str) -> bool:
    history = ancestors_of(latest.snapshot_by_name(branch), latest.metadata)
    return stale.refs()[branch].snapshot_id in {snapshot.snapshot_id for snapshot in history}


@dataclass
class Writer:
    """Holds one table object for each side, and refreshes them only after a refusal."""

    actual: Table
    expected: Table
    prepared: tuple[Job, Transaction, Transaction] | None = None

    @property
    def is_ours(self) -> bool:
        return isinstance(self.actual.catalog, WaybillCatalog)

    def append(self, job: Job, reference: Reference) -> tuple[bool, bool]:
        rows = job.rows(self.actual)
        if can_be_rebased(self.expected, reference.load_table(), job.branch):
            self.expected.refresh()
        return (
            lands(lambda: self.actual.append(rows, job.summary, job.branch)),
            lands(lambda: self.expected.append(rows, job.summary, job.branch)),
        )

    def refresh(self) -> None:
        self.actual.refresh()
        self.expected.refresh()


@pytest.mark.parametrize("seed", range(int(os.environ.get("DIFFERENTIAL_SEEDS", "2"))))
def test_waybill_agrees_with_pyiceberg(gateway: Gateway, name: str, tmp_path: Path, seed: int) -> None:
    dice = random.Random(seed)
    stock, ours = load_catalog("stock", uri=gateway.uri), WaybillCatalog("ours", uri=gateway.uri)
    observed = stock.create_table(name, SCHEMA, properties={"format-version": str(seed % 2 + 1)})
    reference = Reference(observed.metadata.model_copy(update={"location": tmp_path.as_uri()}))
    for table in (observed, reference.load_table()):
        table.append(Job(0, "append", "main").rows(table))
        table.manage_snapshots().create_branch(table.refs()["main"].snapshot_id, "side").commit()
    catalogs: list[Catalog] = [stock, ours, ours]
    writers = [Writer(catalog.load_table(name), reference.load_table()) for catalog in catalogs]
    kinds = ["append"] * 4 + ["upsert"] * 2 + ["delete", "overwrite", "schema", "spec", "rollback", "transaction"]
    landed = 0

    for number in range(1, STEPS):
        writer = dice.choice(writers)
        job = Job(number, dice.choice(kinds), dice.choice(["main", "main", "side"]))
        if writer.prepared is None and not (job.kind == "append" and writer.is_ours):
            writer.prepared = (job, job.prepare(writer.actual), job.prepare(writer.expected))
            continue
        job = job if writer.prepared is None else writer.prepared[0]
        print(job, "by ours" if writer.is_ours else "by stock")
        # Our client asks for strict commits, and a stock one gets the catalog's default.
        reference.strict = writer.is_ours
        # Stock PyIceberg sends no key, so only a snapshot shows the catalog that it has seen a request before.
        if dice.random() < 0.3 and (writer.is_ours or job.kind not in ("schema", "spec", "rollback")):
            gateway.faults.append(lose_reply)
        if writer.prepared is None:
            actual, expected = writer.append(job, reference)
        else:
            actual, expected = (lands(side.commit_transaction) for side in writer.prepared[1:])
            writer.prepared = None
        gateway.faults.clear()

        assert actual == expected
        landed += actual
        if not actual:
            writer.refresh()
        elif job.kind == "append" and dice.random() < 0.5:
            rerun = dice.choice(catalogs).load_table(name)
            rerun.append(job.rows(rerun), job.summary, job.branch)
        assert rows_of(observed.refresh(), job.branch) == rows_of(reference.load_table(), job.branch)
    for branch in ("main", "side"):
        assert rows_of(observed, branch) == rows_of(reference.load_table(), branch)
    assert landed >= 5
