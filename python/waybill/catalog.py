"""PyIceberg's REST catalog, sending through `Resender`."""

from __future__ import annotations

import copy
import os
import re
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from typing import TYPE_CHECKING, Any

from pyiceberg.catalog.rest import RestCatalog, TableResponse
from pyiceberg.io import FileIO
from pyiceberg.table import CommitTableResponse, CreateTableTransaction, StagedTable, Table, Transaction
from pyiceberg.table.metadata import TableMetadata
from pyiceberg.table.refs import MAIN_BRANCH
from pyiceberg.table.update import AssertCreate, TableRequirement, TableUpdate
from pyiceberg.table.update.schema import UpdateSchema
from pyiceberg.table.update.snapshot import ManageSnapshots
from pyiceberg.typedef import EMPTY_DICT
from requests import Request, Session

from waybill.branches import asserting_refs, without_idle_rollback
from waybill.resender import ForkSafeAdapter, Patience, Resender, rebasing
from waybill.transaction import WaybillCreateTransaction, WaybillTransaction

if TYPE_CHECKING:
    import pyarrow as pa

# Held only to compare and assign. It is no table's own, since tables are pickled, and no fork may inherit it held.
_moving = threading.Lock()
if hasattr(os, "register_at_fork"):
    os.register_at_fork(before=_moving.acquire, after_in_parent=_moving.release, after_in_child=_moving.release)


class WaybillTable(Table):
    """A table whose plain appends do not conflict with other writers."""

    @property
    def io(self) -> FileIO:
        """A forked worker gets a copy, which opens its own connections to storage."""
        pid = os.getpid()
        if pid not in self._io_by_pid:
            # The inherited one stays, since closing it here could disturb the process that still uses its sockets.
            self._io_by_pid[pid] = copy.copy(next(iter(self._io_by_pid.values())))
        return self._io_by_pid[pid]

    @io.setter
    def io(self, io: FileIO) -> None:
        self._io_by_pid = {os.getpid(): io}

    def refresh(self) -> Table:
        with self._moving_on() as twin:
            super(WaybillTable, twin).refresh()
        self.io = twin.io
        return self

    def _do_commit(self, updates: tuple[TableUpdate, ...], requirements: tuple[TableRequirement, ...]) -> None:
        with self._moving_on() as twin:
            super(WaybillTable, twin)._do_commit(updates, requirements)

    @contextmanager
    def _moving_on(self) -> Iterator[WaybillTable]:
        """Gives a copy to take a reply, since another thread may bring this object further while that is on its way."""
        with _moving:
            twin = copy.copy(self)
        began = twin.metadata
        yield twin
        with _moving:
            # With no other thread in between, even an earlier version is right: the catalog may have been restored.
            if self.metadata is began or _order(twin.metadata) >= _order(self.metadata):
                self.metadata, self.metadata_location = twin.metadata, twin.metadata_location

    def transaction(self) -> Transaction:
        return WaybillTransaction(self)

    def manage_snapshots(self) -> ManageSnapshots:
        return ManageSnapshots(WaybillTransaction(self, autocommit=True))

    def update_schema(self, allow_incompatible_changes: bool = False, case_sensitive: bool = True) -> UpdateSchema:
        transaction = WaybillTransaction(self, autocommit=True)
        return transaction.update_schema(allow_incompatible_changes, case_sensitive)

    def append(
        self, df: pa.Table, snapshot_properties: dict[str, str] = EMPTY_DICT, branch: str | None = MAIN_BRANCH
    ) -> None:
        # Only this call is known to be blind. An upsert or overwrite that matched no rows sends the same request.
        with rebasing():
            super().append(df, snapshot_properties, branch)


class WaybillStagedTable(WaybillTable, StagedTable):
    """What a create transaction returns, and the application may go on writing to."""


class WaybillCatalog(RestCatalog):
    """A catalog for a Waybill cluster. `uri` lists one or more of its nodes, separated by commas."""

    def __init__(self, name: str, **properties: str) -> None:
        self._nodes = [_node(text) for text in properties.get("uri", "").split(",")]
        super().__init__(name, **{**properties, "uri": self._nodes[0]})

    def create_table_transaction(self, *arguments: Any, **options: Any) -> CreateTableTransaction:
        table = super().create_table_transaction(*arguments, **options)._table
        staged = WaybillStagedTable(table.name(), table.metadata, table.metadata_location, table.io, self, table.config)
        return WaybillCreateTransaction(staged)

    def commit_table(
        self, table: Table, requirements: tuple[TableRequirement, ...], updates: tuple[TableUpdate, ...]
    ) -> CommitTableResponse:
        if not any(isinstance(requirement, AssertCreate) for requirement in requirements):
            requirements = asserting_refs(table.metadata.refs, requirements, updates)
            updates = without_idle_rollback(requirements, updates)
        reply: CommitTableResponse = super().commit_table(table, requirements, updates)
        if reply.metadata.last_updated_ms >= table.metadata.last_updated_ms:
            return reply
        # A repeat can be answered with the table as it was then, and scans would show that.
        try:
            current = self.load_table(table.name())
        except Exception:
            current = table  # The commit has landed, and no failure may hide that.
        if current.metadata.table_uuid != reply.metadata.table_uuid:
            current = table
        return reply.model_copy(update={"metadata": current.metadata, "metadata_location": current.metadata_location})

    @staticmethod
    def _delete_old_metadata(io: FileIO, base: TableMetadata, metadata: TableMetadata) -> None:
        """The catalog deletes them when no reader can need them. Its log can start again, and lose recent ones."""

    def _config_headers(self, session: Session) -> None:
        # The first thing done to a new session, so even its token request can reach any node.
        super()._config_headers(session)
        for scheme in ("http://", "https://"):
            session.mount(scheme, ForkSafeAdapter())
        resender = Resender(session, self._nodes, Patience.of(self.properties))
        for node in self._nodes:
            session.mount(node + "/", resender)

    def _response_to_table(self, identifier_tuple: tuple[str, ...], table_response: TableResponse) -> Table:
        table = super()._response_to_table(identifier_tuple, table_response)
        return WaybillTable(table.name(), table.metadata, table.metadata_location, table.io, self, table.config)


def _order(metadata: TableMetadata) -> tuple[int, int]:
    return metadata.next_sequence_number(), metadata.last_updated_ms


def _node(text: str) -> str:
    if not re.fullmatch(r"https?://[^/\s]+(/\S*)?", text.strip()):
        raise ValueError(f"The property uri must list addresses such as http://host:8181, but has {text!r}")
    # In the form in which requests will ask for it.
    return str(Request("GET", text.strip()).prepare().url).rstrip("/")
