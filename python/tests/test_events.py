import time
from concurrent.futures import ThreadPoolExecutor
from itertools import islice

import pytest
from conftest import Cluster, Gateway
from pyiceberg.exceptions import NoSuchTableError
from test_catalog import SCHEMA, ids, rows

from waybill import CursorExpiredError, WaybillCatalog


@pytest.fixture
def catalog(cluster: Cluster) -> WaybillCatalog:
    return WaybillCatalog("freight", uri=",".join(cluster.uris))


def test_a_follower_gets_each_change_of_its_namespace_in_order(catalog: WaybillCatalog, name: str) -> None:
    namespace = name.split(".")[0]
    events = catalog.events(namespace)
    start = events.present_cursor()
    with ThreadPoolExecutor() as pool:
        first = pool.submit(events.after, start, wait=60)
        table = catalog.create_table(name, SCHEMA)
    table.append(rows(1))
    with table.update_schema() as update:
        update.rename_column("id", "parcel")
    catalog.rename_table(name, name + " & more")

    create, append, alter, rename = islice(events.follow(start), 4)

    assert first.result().events == [create]
    assert (create.operation, create.table_uuid) == ("create-table", str(table.metadata.table_uuid))
    assert (append.operation, append.snapshot_id) == ("append", table.metadata.current_snapshot_id)
    assert alter.changes == [{"action": "rename-column", "subject": "id", "value": "parcel"}]
    assert rename.renamed_from == (namespace, "rows")
    assert catalog.events(namespace, "rows & more").since(create.time_ms).events == [rename]


def test_a_wait_may_outlast_the_clients_timeout(cluster: Cluster, name: str) -> None:
    events = WaybillCatalog("freight", uri=cluster.uris[0]).events(name)
    start = events.present_cursor()
    began = time.monotonic()

    assert events.after(start, wait=2.5).events == []
    assert time.monotonic() - began >= 2.5


def test_a_missing_or_foreign_cursor_is_an_error(catalog: WaybillCatalog) -> None:
    with pytest.raises(CursorExpiredError):
        catalog.events().after("abc-1-1-0")
    with pytest.raises(ValueError, match="cannot be None"):
        catalog.events().after(None)  # type: ignore[arg-type]


def test_tables_loaded_together_keep_their_moment_and_can_be_written(catalog: WaybillCatalog, name: str) -> None:
    names = [name, name + "2"]
    catalog.events().present_cursor()
    for number, each in enumerate(names):
        catalog.create_table(each, SCHEMA).append(rows(number))

    tables, cursor = catalog.load_tables(names)
    catalog.load_table(name).append(rows(7))

    assert [table.scan().to_arrow()["id"].to_pylist() for table in tables] == [[0], [1]]
    assert cursor is not None
    assert [event.name for event in catalog.events(name.split(".")[0]).after(cursor).events] == ["rows"]
    tables[0].append(rows(8))
    assert ids(tables[0]) == [0, 7, 8]
    with pytest.raises(NoSuchTableError):
        catalog.load_tables([name, name + "3"])


def test_a_load_of_several_tables_is_resent_as_a_read(gateway: Gateway, name: str) -> None:
    catalog = WaybillCatalog("freight", uri=gateway.uri)
    gateway.faults.append(lambda _: 503)

    with pytest.raises(NoSuchTableError):
        catalog.load_tables([name])
    assert gateway.keys == [None, None]
