import datetime
import time

import pyarrow as pa
import pytest
from conftest import Cluster
from pyiceberg.catalog import load_catalog
from pyiceberg.exceptions import BadRequestError
from pyiceberg.types import LongType

from waybill import WaybillCatalog
from waybill.catalog import WaybillTable

SCHEMA = pa.schema([pa.field("id", pa.int64(), nullable=False)])


@pytest.fixture
def appender(cluster: Cluster, name: str) -> WaybillTable:
    """The object that made five appends to a table with a window of two."""
    window = {"waybill.history.window": "2", "waybill.history.window-ms": "0"}
    table = WaybillCatalog("ours", uri=cluster.uris[0]).create_table(name, SCHEMA, properties=window)
    # A new cluster takes a moment to agree on its format.
    while "waybill.history.partial" not in table.refresh().properties:
        time.sleep(0.05)
    for number in range(5):
        table.append(pa.table({"id": [number]}, schema=SCHEMA))
    assert isinstance(table, WaybillTable)
    return table


@pytest.mark.parametrize("refreshes", [False, True])
def test_history_before_the_window_is_reached_by_range(appender: WaybillTable, refreshes: bool) -> None:
    table = appender
    if refreshes:
        table.refresh()
    kept = list(table.kept_snapshots(forward=True))
    assert [each for each in table.metadata.snapshots if each in kept] == kept[-2:]
    other = table.catalog.load_table(table.name())
    other.append(pa.table({"id": [5]}, schema=SCHEMA))

    assert len(kept) == 5
    assert table.snapshots() == kept
    assert [entry.snapshot_id for entry in table.history()] == [each.snapshot_id for each in kept]
    assert list(table.kept_snapshots(kept[1].snapshot_id)) == [kept[1], kept[0]]
    assert sorted(table.scan(snapshot_id=kept[1].snapshot_id).to_arrow()["id"].to_pylist()) == [0, 1]
    assert table.snapshot_as_of_timestamp(table.history()[1].timestamp_ms) == kept[1]
    assert [table.snapshot_by_id(each.snapshot_id) for each in kept] == kept
    assert [len(table.scan(snapshot_id=each.snapshot_id).to_arrow()) for each in kept] == [1, 2, 3, 4, 5]
    assert table.snapshot_by_id(7) is None
    assert table.snapshot_by_id(other.current_snapshot().snapshot_id) is None


def test_a_hidden_snapshot_is_filtered_by_its_own_columns(appender: WaybillTable) -> None:
    appender.update_schema().rename_column("id", "former").commit()
    appender.update_schema().add_column("id", LongType()).commit()

    for each in appender.snapshots():
        assert appender.scan("id = 0", snapshot_id=each.snapshot_id).to_arrow().to_pylist() == [{"id": 0}]


def test_plain_pyiceberg_cannot_expire_by_the_window(cluster: Cluster, name: str, appender: WaybillTable) -> None:
    plain = load_catalog("plain", uri=cluster.uris[1]).load_table(name)
    everything = plain.maintenance.expire_snapshots().older_than(datetime.datetime(2100, 1, 1))

    with pytest.raises(BadRequestError, match="sees only the table's window"):
        everything.commit()

    assert len(appender.refresh().history()) == 5
