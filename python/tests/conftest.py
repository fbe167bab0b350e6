import json
import os
import random
import shutil
import socket
import subprocess
import threading
import uuid
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

import pytest
import requests

LAUNCHER = Path(__file__).parents[2] / "waybill"


@dataclass
class Cluster:
    directory: Path

    def run(self, *arguments: str) -> None:
        # The load is light and soon over, and other tests share the machine.
        brief = {"_JAVA_OPTIONS": "-Xmx512m -XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=4"}
        subprocess.run([LAUNCHER, *arguments, "--dir", self.directory], check=True, env=os.environ | brief)

    @property
    def nodes(self) -> list[dict[str, Any]]:
        return list(json.loads((self.directory / "cluster.json").read_text())["nodes"])

    @property
    def uris(self) -> list[str]:
        return [node["uri"] for node in self.nodes]


@contextmanager
def claimed_ports() -> Iterator[int]:
    """The first of 100 free ports. Holding the 99th claims the block, as Ports.claimFree does for Java's tests."""

    def is_free(port: int) -> bool:
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", port)) != 0

    for first in random.sample(range(10_000, 20_000, 100), 100):
        try:
            claim = socket.create_server(("127.0.0.1", first + 98))
        except OSError:
            continue
        with claim:
            if all(is_free(first + offset) for offset in range(100) if offset != 98):
                yield first
                return
    raise RuntimeError("No block of 100 ports is free from 10000 to 19999.")


@pytest.fixture(scope="session")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    cluster = Cluster(tmp_path_factory.mktemp("cluster"))
    with claimed_ports() as first:
        try:
            cluster.run("up", "--detach", "--port", str(first))
            yield cluster
        finally:
            cluster.run("down")
            shutil.rmtree(cluster.directory)


@pytest.fixture
def name(cluster: Cluster) -> str:
    """A table's name, in a namespace of its own."""
    namespace = uuid.uuid4().hex
    requests.post(f"{cluster.uris[0]}/v1/namespaces", json={"namespace": [namespace]}, timeout=60).raise_for_status()
    return f"{namespace}.rows"


@dataclass
class Gateway:
    """Stands before a node. Each planned fault spoils one POST: it gets a call that forwards it, and gives a status."""

    uri: str = ""
    faults: list[Callable[[Callable[[], object]], int | None]] = field(default_factory=list)
    keys: list[str | None] = field(default_factory=list)
    requests: list[str] = field(default_factory=list)
    dropped_headers: set[str] = field(default_factory=set)


@pytest.fixture
def gateway(cluster: Cluster) -> Iterator[Gateway]:
    gateway = Gateway()

    class Relay(BaseHTTPRequestHandler):
        def relay(self) -> None:
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))

            def forward() -> requests.Response:
                url = cluster.uris[0] + self.path
                kept = {name: value for name, value in self.headers.items() if name not in gateway.dropped_headers}
                return requests.request(self.command, url, data=body, headers=kept, timeout=60)

            gateway.requests.append(f"{self.command} {self.path.rsplit('/', 1)[1]}")
            if self.command == "POST":
                gateway.keys.append(self.headers.get("Idempotency-Key"))
            headers = {}
            if self.command == "POST" and gateway.faults:
                status, content = gateway.faults.pop(0)(forward), b""
                headers = {"Location": gateway.uri + self.path}
            else:
                reply = forward()
                status, content = reply.status_code, reply.content
                headers = {name: value for name, value in reply.headers.items() if name.lower().startswith("waybill-")}
            if status is not None:
                self.send_response(status)
                for name, value in headers.items():
                    self.send_header(name, value)
                self.send_header("Content-Length", str(len(content)))
                self.end_headers()
                self.wfile.write(content)

        do_GET = do_POST = relay

    with ThreadingHTTPServer(("127.0.0.1", 0), Relay) as server:
        gateway.uri = f"http://127.0.0.1:{server.server_port}"
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield gateway
        server.shutdown()
