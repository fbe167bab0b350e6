"""The catalog's changes, in the order in which they landed."""

from __future__ import annotations

import time
from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass
from typing import Any

from pyiceberg.exceptions import RESTError
from pyiceberg.typedef import Identifier


class CursorExpiredError(RESTError):
    """Some events after the cursor are over 24 hours old, or a restore has replaced its history.

    Take a new cursor, and then load the tables again.
    """


@dataclass(frozen=True)
class Event:
    """One change to a table, a view or a namespace. A follower can go on from its `cursor`."""

    cursor: str
    time_ms: int
    operation: str
    namespace: Identifier
    name: str | None
    table_uuid: str | None
    snapshot_id: int | None
    principal: str | None
    branch: str | None
    renamed_from: Identifier | None
    transaction: str | None
    changes: list[dict[str, str]]

    @staticmethod
    def of(json: Mapping[str, Any]) -> Event:
        fields: dict[str, Any] = {name: json.get(name.replace("_", "-")) for name in Event.__dataclass_fields__}
        if former := fields["renamed_from"]:
            fields["renamed_from"] = (*former["namespace"], former["name"])
        return Event(**fields | {"namespace": tuple(json["namespace"]), "changes": json.get("changes", [])})


@dataclass(frozen=True)
class Page:
    """Some events, which never end inside a transaction. `more` says that later ones had landed already."""

    events: list[Event]
    cursor: str
    more: bool


@dataclass(frozen=True)
class Events:
    """Holds no position: the caller keeps the cursor, and so can store it with its own work."""

    _ask: Callable[[Mapping[str, Any]], Any]
    # In seconds. A node that was silent for a request's whole timeout would be taken for dead.
    _longest_wait: float

    def present_cursor(self) -> str:
        """The place after every change that has been acknowledged."""
        return self._get({}).cursor

    def since(self, time_ms: int) -> Page:
        """The first events from a time on, of those that are still kept."""
        return self._get({"since-ms": time_ms})

    def after(self, cursor: str, wait: float = 0) -> Page:
        """The next events after a cursor. If there are none yet, it waits up to `wait` seconds for one."""
        if not cursor:
            # Without one the catalog would answer with the present, and so skip events.
            raise ValueError(f"A cursor comes from present_cursor(), an event or a page, and cannot be {cursor!r}")
        deadline = time.monotonic() + wait
        while True:
            seconds = min(max(deadline - time.monotonic(), 0), self._longest_wait)
            page = self._get({"after": cursor, "wait-ms": round(seconds * 1000)})
            if page.events or time.monotonic() >= deadline:
                return page
            cursor = page.cursor

    def follow(self, cursor: str) -> Iterator[Event]:
        """Every event after a cursor, without end."""
        while True:
            page = self.after(cursor, self._longest_wait)
            yield from page.events
            cursor = page.cursor

    def _get(self, parameters: Mapping[str, Any]) -> Page:
        json = self._ask(parameters)
        return Page([Event.of(each) for each in json["events"]], json["cursor"], json["more"])
