"""The version that a table object shows. After an append, its history is fetched only if something reads it."""

from __future__ import annotations

from collections.abc import Callable, Mapping
from contextlib import suppress
from dataclasses import dataclass, replace
from typing import Any

from pyiceberg.exceptions import NoSuchTableError, ValidationException
from pyiceberg.table.metadata import TableMetadata, TableMetadataUtil

# Asks a table's `changes` endpoint, with these parameters.
Ask = Callable[[Mapping[str, str]], dict[str, Any]]

_LOGS = ("snapshot_log", "metadata_log", "statistics", "partition_statistics")


@dataclass(frozen=True)
class Version:
    # While there is a token, its only snapshots are those that refs name.
    metadata: TableMetadata
    # An append writes no metadata file.
    location: str | None
    # What to fetch the history by, or None if `metadata` has it.
    token: str | None = None
    # It may lack an append of its own table object, because the catalog could not be asked after that had landed.
    is_behind: bool = False
    # The size of the table's window, if it has one and this version came from `changes`.
    window: int | None = None
    # It was loaded at one moment with other tables, so no later version's file may stand for it.
    is_joint: bool = False

    def hides_history(self) -> bool:
        return self.window is not None or "waybill.history.partial" in self.metadata.properties

    def after(self, receipt: Mapping[str, Any], ask: Ask) -> Version:
        """The version that an append made, or the latest if the receipt does not describe that."""
        # The append has landed, and no failure may hide that.
        with suppress(Exception):
            return self._described(receipt["versions"][0]) if "versions" in receipt else self.latest(ask)
        has_it = 0 < receipt["sequence-number"] < self.metadata.next_sequence_number()
        return replace(self, is_behind=self.is_behind or not has_it)

    def latest(self, ask: Ask, with_file: bool = False) -> Version:
        return self._described(ask({"max-snapshots": "1", "file": str(with_file).lower()}))

    def file(self, ask: Ask) -> str:
        """Has the catalog write a metadata file, which it does only for the latest version."""
        latest = self.latest(ask, with_file=True)
        if self.is_joint and latest._outline() != self._outline():
            raise ValidationException(
                "The table has no metadata file of the moment at which it was loaded, and has changed since."
                " Read it through this object, or load the tables again"
            )
        return str(latest.location)

    def with_history(self, ask: Ask) -> Version:
        assert self.token is not None
        own = self.metadata
        newest = {} if self.window is None else {"newest": str(self.window)}
        past = TableMetadataUtil.parse_obj(ask({"until": self.token} | newest)["metadata"])
        # The table may since have lost snapshots and schemas that this version uses.
        snapshots = {each.snapshot_id: each for each in (*past.snapshots, *own.snapshots)}
        schemas = {each.schema_id: each for each in (*past.schemas, *own.schemas)}
        lists = {"snapshots": list(snapshots.values()), "schemas": list(schemas.values())}
        fuller = own.model_copy(update=lists | {log: getattr(past, log) for log in _LOGS})
        return Version(fuller, self.location, window=self.window, is_joint=self.is_joint)

    def order(self) -> tuple[int, int]:
        return self.metadata.next_sequence_number(), self.metadata.last_updated_ms

    def _outline(self) -> dict[str, Any]:
        return self.metadata.model_dump(exclude={"snapshots", "schemas", *_LOGS})

    def _described(self, changes: Mapping[str, Any]) -> Version:
        described = Version.outlined_by(changes)
        if described.metadata.table_uuid != self.metadata.table_uuid:
            raise NoSuchTableError(f"The table {self.metadata.table_uuid} has lost its name to another")
        return described

    @staticmethod
    def outlined_by(changes: Mapping[str, Any]) -> Version:
        """The version in a full answer, without its history."""
        outline = TableMetadataUtil.parse_obj({**changes["metadata"], "snapshots": changes["named"]})
        location = changes.get("metadata-location") or changes.get("window-location")
        return Version(outline, location, changes["token"], window=changes.get("window"))
