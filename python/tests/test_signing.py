"""Stock PyIceberg's signer, called as s3fs calls it. Nothing is sent to storage."""

import time
from collections.abc import Iterator
from email.message import Message
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import pytest
import requests
from conftest import Cluster, claimed_ports
from pyiceberg.catalog.rest import RestCatalog
from pyiceberg.exceptions import SignError
from pyiceberg.io.fsspec import S3V4RestSigner
from pyiceberg.schema import Schema
from pyiceberg.types import LongType, NestedField

SECRET = "s" * 32
TOKEN_SECONDS = 10


@pytest.fixture
def signing(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[str]:
    """The URI of a node that signs requests."""
    monkeypatch.setenv("WAYBILL_AUTH_ADMIN_SECRET", SECRET)
    monkeypatch.setenv("WAYBILL_AUTH_TOKEN_LIFETIME", f"{TOKEN_SECONDS}s")
    monkeypatch.setenv("WAYBILL_CREDENTIALS_MODE", "signing")
    cluster = Cluster(tmp_path)
    with claimed_ports() as first:
        try:
            cluster.run("up", "--detach", "--nodes", "1", "--port", str(first))
            yield cluster.uris[0]
        finally:
            cluster.run("down")


@pytest.mark.xfail(strict=True, raises=SignError, reason="The signer sends its old token, and does not log in again")
def test_a_stock_tables_signer_outlives_its_token(signing: str) -> None:
    login = {"credential": f"admin:{SECRET}", "oauth2-server-uri": f"{signing}/v1/oauth/tokens"}
    catalog = RestCatalog("stock", uri=signing, **login)
    catalog.create_namespace("db")
    table = catalog.create_table("db.t", Schema(NestedField(1, "id", LongType())))
    url = table.location().replace("s3:/", table.io.properties["s3.endpoint"]) + "/data/1.parquet"
    read: Any = SimpleNamespace(method="GET", url=url, headers=Message(), context={"client_region": "us-east-1"})
    old = {"Authorization": table.io.properties["auth.manager"].auth_header()}
    while requests.get(f"{signing}/v1/config", headers=old, timeout=60).status_code != 401:
        time.sleep(0.1)

    S3V4RestSigner(table.io.properties)(read)

    assert read.headers["Authorization"].startswith("AWS4-HMAC-SHA256")
