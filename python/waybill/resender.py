"""Gives every change a key, and resends a request to one node after another until it is answered."""

from __future__ import annotations

import json
import logging
import os
import random
import re
import secrets
import time
import uuid
from collections.abc import Collection, Iterator, Mapping
from contextlib import contextmanager
from contextvars import ContextVar
from dataclasses import dataclass
from typing import Any

from pyiceberg.catalog.rest.auth import AuthManagerAdapter, LegacyOAuth2AuthManager
from pyiceberg.exceptions import CommitStateUnknownException, RESTError, ServiceUnavailableError
from requests import PreparedRequest, Request, RequestException, Response, Session
from requests.adapters import DEFAULT_POOLSIZE, HTTPAdapter
from requests.exceptions import SSLError

KEY = "Idempotency-Key"
CLIENT = "Waybill-Client"
REPLAYED = "Waybill-Replayed"
INTENT = "Waybill-Intent"

_PREFIX = re.compile(r"^/v1/(w-[0-9a-f]{16}/)?")
_POSTS_THAT_READ = ("oauth/", "tables/load")
_OUTSIDE_TIMEOUT = 30
_RETURN_AFTER = 60
_SIGNER = re.compile(r"^namespaces/[^/]+/tables/[^/]+/sign(\?|$)")
_MAX_INTENT_LENGTH = 512
_log = logging.getLogger("waybill")
_rebase = ContextVar("waybill_rebase", default=False)
_steps = ContextVar("waybill_steps", default="")


@contextmanager
def rebasing() -> Iterator[None]:
    """Lets the catalog move the commits made inside onto a newer snapshot."""
    token = _rebase.set(True)
    try:
        yield
    finally:
        _rebase.reset(token)


@contextmanager
def stating(steps: str) -> Iterator[None]:
    """The commit made inside is a writer's run with these steps. Empty if it is none."""
    token = _steps.set(steps)
    try:
        yield
    finally:
        _steps.reset(token)


class CannotTellError(RESTError):
    """The commit was not applied, and the catalog cannot tell whether the same work or its files landed before.

    It is not done. Keep its files, look at the table, and commit what it lacks under a new number.
    """


def mint_key() -> str:
    """A UUIDv7, which Python's own library makes only from 3.14."""
    millis = time.time_ns() // 1_000_000
    return str(uuid.UUID(int=millis << 80 | 7 << 76 | secrets.randbits(12) << 64 | 2 << 62 | secrets.randbits(62)))


@dataclass(frozen=True)
class Patience:
    """In seconds. The timeout doubles with each round of the nodes, so a slow answer is waited for in the end."""

    timeout: float
    read_deadline: float
    commit_deadline: float

    @staticmethod
    def of(properties: Mapping[str, Any]) -> Patience:
        def seconds(name: str, default: int) -> float:
            text = str(properties.get(name, default)).strip()
            if not text.isdecimal() or int(text) == 0:
                raise ValueError(f"The property {name} must be a whole number, 1 or more, but is {text!r}")
            return int(text) / 1000

        return Patience(
            seconds("waybill.timeout-ms", 2_000),
            seconds("waybill.read-deadline-ms", 30_000),
            seconds("waybill.commit-deadline-ms", 1_800_000),
        )


class ForkSafeAdapter(HTTPAdapter):
    """Gives each process sockets of its own. Forked workers that shared one would read each other's replies."""

    def init_poolmanager(self, *args: Any, **options: Any) -> None:
        super().init_poolmanager(*args, **options)  # type: ignore[no-untyped-call]
        self.proxy_manager = {}
        self._pid = os.getpid()

    def send(self, request: PreparedRequest, *args: Any, **options: Any) -> Response:
        if self._pid != os.getpid():
            self.init_poolmanager(DEFAULT_POOLSIZE, DEFAULT_POOLSIZE)
        # PyIceberg sets none, and would wait for ever for an identity provider.
        options["timeout"] = options.get("timeout") or _OUTSIDE_TIMEOUT
        return super().send(request, *args, **options)


class Resender(ForkSafeAdapter):
    """Takes a session's requests to any node, and stays with whichever node last answered.

    If that is not one of the nodes that it prefers, it tries one of those again once a minute.
    """

    # What requests pickles.
    __attrs__ = [*HTTPAdapter.__attrs__, "_session", "_nodes", "_patience", "_current", "_near", "_left_at"]  # noqa: RUF012

    def __init__(self, session: Session, nodes: list[str], patience: Patience) -> None:
        super().__init__()
        self._session = session
        self._nodes = nodes
        self._patience = patience
        self._current = random.randrange(len(nodes))
        self._near: list[int] = []
        self._left_at = 0.0

    def prefer(self, nodes: Collection[str]) -> None:
        """Turns to one of these, if any is among its nodes."""
        self._near = [index for index, node in enumerate(self._nodes) if node in nodes]
        self._left_at = 0.0

    def send(self, request: PreparedRequest, *args: Any, **options: Any) -> Response:
        path = self._path_of(request)
        endpoint = _PREFIX.sub("", path)
        signs = _SIGNER.search(endpoint) is not None
        is_change = request.method in ("POST", "DELETE") and not signs and not endpoint.startswith(_POSTS_THAT_READ)
        if CLIENT in request.headers:
            # Forked workers inherit one name, and under it they would use up each other's turns.
            request.headers[CLIENT] = f"{request.headers[CLIENT]!s}-{os.getpid()}"
        if is_change:
            request.headers[KEY] = mint_key()
            request.headers["Waybill-Rebase"] = "true" if _rebase.get() else "false"
            if _steps.get():
                request.headers[INTENT] = _steps.get()[:_MAX_INTENT_LENGTH]
        if self._near and self._current not in self._near and abs(time.time() - self._left_at) > _RETURN_AFTER:
            self._current = random.choice(self._near)
        start = time.monotonic()
        deadline = start + (self._patience.commit_deadline if is_change else self._patience.read_deadline)
        unanswered = 0
        renewed_after = -1
        while True:
            index = self._current
            request.url = self._nodes[index] + path
            options["timeout"] = self._patience.timeout * 2 ** min(unanswered // len(self._nodes), 4)
            request.headers["Waybill-Timeout-Ms"] = str(round(1000 * options["timeout"]))
            answer = self._attempt(request, args, options)
            if isinstance(answer, SSLError) and not is_change and unanswered >= len(self._nodes):
                raise answer
            if isinstance(answer, Response) and _is_final(answer):
                # PyIceberg would log in and then send the change under a new key.
                token_ended = answer.status_code == 401 if signs else is_change and answer.status_code == 419
                if token_ended and renewed_after < unanswered and self._log_in(request):
                    renewed_after = unanswered
                    continue
                if is_change and not _tells_outcome(answer, request, was_resent=unanswered > 0):
                    raise _give_up(request, answer)
                if _is_error(answer, "CannotTellException"):
                    raise CannotTellError(answer.json()["error"]["message"])
                if INTENT in request.headers and answer.ok and _repeats_a_run(answer, request):
                    self._require_same_steps(request, args, options)
                return answer
            if time.monotonic() >= deadline:
                raise _give_up(request, answer)
            _log.info("Resending %s %s after %s", request.method, path, answer)
            if isinstance(answer, Response) and answer.status_code == 429:
                time.sleep(_retry_after(answer) + random.uniform(0, 0.5))
            else:
                self._leave(index, stay_near=unanswered == 0)
                unanswered += 1
                time.sleep(random.uniform(0, min(0.05 + (time.monotonic() - start) / 10, 2)))

    def _path_of(self, request: PreparedRequest) -> str:
        url = str(request.url)
        return url.removeprefix(next(node for node in self._nodes if url.lower().startswith(node.lower() + "/")))

    def _leave(self, index: int, stay_near: bool) -> None:
        """Only a request's first resend looks for a preferred node, since their whole zone may have failed."""
        near = [other for other in self._near if other != index]
        self._current = random.choice(near) if near and stay_near else (index + 1) % len(self._nodes)
        self._left_at = time.time()

    def _require_same_steps(self, repeat: PreparedRequest, args: tuple[Any, ...], options: dict[str, Any]) -> None:
        """An earlier release takes any change under a landed number for its repeat, and keeps no intent."""
        headers = {name: value for name, value in repeat.headers.items() if name not in (KEY, INTENT, "Content-Length")}
        start = _PREFIX.match(self._path_of(repeat))
        url = f"{self._nodes[0]}{start[0] if start else '/v1/'}keys/{repeat.headers[KEY]!s}?own=true"
        try:
            answer = self.send(Request("GET", url, headers).prepare(), *args, **options)
            landed = answer.json()
        except (RESTError, RequestException) as failure:
            raise _give_up(repeat, failure) from failure
        if landed.get("outcome") != "committed":
            raise _give_up(repeat, answer)
        if "intent" not in landed and not repeat.headers[INTENT] == landed.get("operation", "append") == "append":
            raise CannotTellError(
                f"The writer's number has landed as snapshot {landed.get('snapshot-id')}, which may be another change:"
                " the catalog did not compare their steps. This one was not applied"
            )

    def _log_in(self, request: PreparedRequest) -> bool:
        """Gives the request a new token, if one can be had."""
        auth = self._session.auth
        if not isinstance(auth, AuthManagerAdapter):
            return False
        refused = request.headers.get("Authorization")
        try:
            if isinstance(auth.auth_manager, LegacyOAuth2AuthManager):
                auth.auth_manager._refresh_token()
            auth(request)
        except Exception as failure:
            _log.warning("Cannot renew the token: %s", failure)
            return False
        return request.headers.get("Authorization") != refused

    def _attempt(
        self, request: PreparedRequest, args: tuple[Any, ...], options: dict[str, Any]
    ) -> Response | RequestException:
        try:
            response = super().send(request, *args, **options)
            _ = response.content  # Read here, so that a body that breaks off is resent too.
        except RequestException as failure:
            return failure
        return response


def resend_through(session: Session, nodes: list[str], properties: Mapping[str, Any]) -> None:
    """Lets any of these nodes answer a request that the session sends to one of them."""
    for scheme in ("http://", "https://"):
        session.mount(scheme, ForkSafeAdapter())
    resender = Resender(session, nodes, Patience.of(properties))
    for node in nodes:
        session.mount(node + "/", resender)


def _is_final(response: Response) -> bool:
    return response.status_code == 501 or (response.status_code < 500 and response.status_code not in (408, 429))


def _is_error(answer: Response, kind: str) -> bool:
    """Whether it is a 422 of that type."""
    try:
        return answer.status_code == 422 and answer.json()["error"]["type"] == kind
    except (ValueError, KeyError, TypeError):
        return False


def _tells_outcome(answer: Response, request: PreparedRequest, was_resent: bool) -> bool:
    """Whether a change's final answer says what became of it."""
    if answer.status_code // 100 == 3:
        # No node redirects, and requests would follow with a GET, whose success says nothing.
        return False
    if answer.ok:
        snapshot_id = answer.headers.get("Waybill-Snapshot-Id", "")
        body = request.body.decode() if isinstance(request.body, bytes) else str(request.body)
        is_commit = '"add-snapshot"' in body or '"base-snapshot-id"' in body
        return not is_commit or answer.headers.get(REPLAYED) == "true" or snapshot_id in body
    if _is_error(answer, "IdempotencyKeyExpiredException"):
        return False
    # Only a refusal that the log has decided speaks for an earlier sending. A proxy's does not, nor a token's.
    return not was_resent or (REPLAYED in answer.headers and answer.status_code != 403)


def _repeats_a_run(answer: Response, commit: PreparedRequest) -> bool:
    """Whether what landed is another request. A resend's answer names a snapshot that this one adds."""
    if answer.headers.get(REPLAYED) != "true":
        return False
    body = json.loads(commit.body or "")
    if "updates" in body:
        added = [each["snapshot"] for each in body["updates"] if each["action"] == "add-snapshot"]
    else:
        added = [body]
    return all(str(each["snapshot-id"]) != answer.headers.get("Waybill-Snapshot-Id") for each in added)


def _retry_after(response: Response) -> float:
    seconds = response.headers.get("Retry-After", "")
    return min(int(seconds), 60) if seconds.isdecimal() else 0.1


def _give_up(request: PreparedRequest, last: Response | Exception) -> Exception:
    cause = f"{last.status_code} {last.text}" if isinstance(last, Response) else str(last)
    message = f"Gave up on {request.method} {request.url}: {cause}"
    if KEY in request.headers:
        return CommitStateUnknownException(f"{message}. It may have landed: look up key {request.headers[KEY]!s}")
    return ServiceUnavailableError(message)
