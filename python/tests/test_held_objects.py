"""A table object answers for its own table and its own moment, or fails."""

import time
from collections.abc import Callable

import pyarrow as pa
import pytest
from conftest import Cluster
from pyiceberg.exceptions import NoSuchTableError, ValidationException
from pyiceberg.table import StaticTable, Table

from waybill import WaybillCatalog
from waybill.catalog import WaybillTable

SCHEMA = pa.schema([pa.field("id", pa.int64())])
WINDOW = {"waybill.history.window": "1", "waybill.history.window-ms": "0"}


def append(table: Table, *ids: int) -> None:
    for each in ids:
        table.append(pa.table({"id": [each]}, schema=SCHEMA))


@pytest.mark.parametrize("is_dropped", [False, True])
def test_history_is_not_that_of_the_table_that_took_the_name(cluster: Cluster, name: str, is_dropped: bool) -> None:
    catalog = WaybillCatalog("ours", uri=cluster.uris[0])
    rebuilt, live = (catalog.create_table(each, SCHEMA, properties=WINDOW) for each in (f"{name}_rebuilt", name))
    # A new cluster takes a moment to agree on its format.
    while "waybill.history.partial" not in live.refresh().properties:
        time.sleep(0.05)
    append(rebuilt, 100)
    append(live, 0, 1, 2)
    reader = catalog.load_table(name)
    assert isinstance(reader, WaybillTable)
    first = reader.history()[0].timestamp_ms
    if is_dropped:
        catalog.drop_table(name)
    else:
        catalog.rename_table(name, f"{name}_retired")
    catalog.rename_table(f"{name}_rebuilt", name)

    reads: list[Callable[[], object]] = [
        lambda: reader.snapshot_as_of_timestamp(first),
        reader.snapshots,
        reader.history,
        lambda: list(reader.kept_snapshots()),
    ]
    for read in reads:
        with pytest.raises(NoSuchTableError):
            read()


def test_the_tables_of_a_joint_load_name_no_later_file(cluster: Cluster, name: str) -> None:
    catalog = WaybillCatalog("ours", uri=cluster.uris[0])
    names = [f"{name}_debits", f"{name}_credits"]
    writers = [catalog.create_table(each, SCHEMA) for each in names]
    for writer in writers:
        append(writer, 1)
    unchanged, overtaken = catalog.load_tables(names).tables
    append(writers[1], 2)

    static = StaticTable.from_metadata(unchanged.metadata_location, catalog.properties)
    assert static.scan().to_arrow()["id"].to_pylist() == [1]
    assert overtaken.scan().to_arrow()["id"].to_pylist() == [1]
    with pytest.raises(ValidationException, match="has no metadata file"):
        _ = overtaken.metadata_location
    assert overtaken.io.new_input(overtaken.refresh().metadata_location).exists()
