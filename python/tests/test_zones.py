import json
import time
from dataclasses import dataclass, field
from typing import Any
from urllib.parse import urlsplit

import pytest
import requests
from requests.adapters import HTTPAdapter

from waybill import WaybillCatalog

NODES = ["a1", "a2", "b1", "b2", "c1", "c2"]


@dataclass
class Zoned:
    """Six nodes that exist only as answers. Each is in the zone of its first letter."""

    dead: set[str] = field(default_factory=set)
    lists_nodes: bool = True

    def send(self, request: requests.PreparedRequest, *_: Any, **__: Any) -> requests.Response:
        url = urlsplit(str(request.url))
        if url.netloc in self.dead:
            raise requests.ConnectionError(url.netloc)
        bodies = {
            "/v1/config": {"defaults": {}, "overrides": {}},
            "/v1/nodes": {"nodes": [{"uri": f"http://{node}", "zone": node[0]} for node in NODES]},
            "/v1/namespaces": {"namespaces": [[url.netloc]]},
        }
        response = requests.Response()
        response.request = request
        response.status_code = 403 if url.path == "/v1/nodes" and not self.lists_nodes else 200
        response._content = json.dumps(bodies[url.path]).encode()
        return response


@pytest.fixture
def zoned(monkeypatch: pytest.MonkeyPatch) -> Zoned:
    zoned = Zoned()
    monkeypatch.setattr(HTTPAdapter, "send", zoned.send)
    return zoned


def in_zone(zone: str) -> WaybillCatalog:
    return WaybillCatalog("freight", **{"uri": ",".join(f"http://{node}" for node in NODES), "waybill.zone": zone})


def answerer(catalog: WaybillCatalog) -> str:
    return catalog.list_namespaces()[0][0]


def test_requests_stay_in_their_zone_when_one_of_its_nodes_dies(zoned: Zoned) -> None:
    catalogs = [in_zone("b") for _ in range(20)]
    assert {answerer(catalog) for catalog in catalogs} <= {"b1", "b2"}
    zoned.dead = {"b2"}
    assert {answerer(catalog) for catalog in catalogs} == {"b1"}


def test_requests_leave_a_lost_zone_and_return_a_minute_later(zoned: Zoned, monkeypatch: pytest.MonkeyPatch) -> None:
    now = time.time()
    monkeypatch.setattr(time, "time", lambda: now)
    catalog = in_zone("b")
    zoned.dead = {"b1", "b2"}
    assert answerer(catalog) == "c1"
    zoned.dead = set()
    assert answerer(catalog) == "c1"
    now += 61
    assert answerer(catalog) in {"b1", "b2"}


def test_a_zone_without_nodes_or_a_refused_list_of_them_fails_nothing(zoned: Zoned) -> None:
    assert answerer(in_zone("elsewhere")) in NODES
    zoned.lists_nodes = False
    assert answerer(in_zone("b")) in NODES
