"""Bugs of PyIceberg that the package corrects."""

import subprocess
import sys
import uuid
from typing import Any

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from conftest import Cluster
from deletes import commit_deletes
from pyiceberg.catalog import load_catalog
from pyiceberg.catalog.rest import RestCatalog
from pyiceberg.exceptions import BadRequestError
from pyiceberg.io.pyarrow import ArrowScan
from pyiceberg.manifest import DataFile, DataFileContent, FileFormat
from pyiceberg.table import ALWAYS_TRUE, FileScanTask, Table
from pyiceberg.typedef import Record
from pyiceberg.types import LongType
from test_catalog import ours
from test_rows import WRITES, Write

pytestmark = pytest.mark.filterwarnings("ignore:Delete operation did not match")

LEG = pa.struct([("kg", pa.int32())])


def table_of(rows: pa.Table, cluster: Cluster, name: str) -> Table:
    table = ours(*cluster.uris).create_table(name, rows.schema)
    table.append(rows)
    return table


def parcel(number: int, origin: str, destination: str) -> pa.Table:
    return pa.table({"id": [number], "country": [destination], "origin": [{"country": origin}]})


def test_a_dynamic_overwrite_replaces_the_partition_of_a_nested_field(cluster: Cluster, name: str) -> None:
    rows = pa.concat_tables([parcel(1, "NL", "DE"), parcel(2, "DE", "NL")])
    table = ours(*cluster.uris).create_table(name, rows.schema)
    table.update_spec().add_identity("origin.country").commit()
    table.append(rows)

    table.dynamic_partition_overwrite(parcel(3, "NL", "FR"))

    assert sorted(table.scan().to_arrow()["id"].to_pylist()) == [2, 3]


@pytest.mark.parametrize("kind", [pa.list_(LEG), pa.map_(pa.string(), LEG)], ids=["list", "map"])
def test_a_null_collection_of_structs_is_written_as_null(cluster: Cluster, name: str, kind: pa.DataType) -> None:
    table = table_of(pa.table({"id": [1], "legs": pa.array([None], kind)}), cluster, name)

    assert table.scan().to_arrow()["legs"].to_pylist() == [None]
    (task,) = table.scan().plan_files()
    with table.io.new_input(task.file.file_path).open() as file:
        assert pq.read_table(file)["legs"].to_pylist() == [None]


def test_a_delete_ignores_a_literal_that_its_column_cannot_hold(cluster: Cluster, name: str) -> None:
    table = table_of(pa.table({"id": pa.array([2**31 - 1], pa.int32())}), cluster, name)

    table.delete("id in (5, 5000000000)")

    assert table.scan().count() == 1


def test_a_scan_filters_by_a_column_that_was_widened(cluster: Cluster, name: str) -> None:
    table = table_of(pa.table({"id": pa.array([1, 2], pa.int32())}), cluster, name)

    table.update_schema().update_column("id", LongType()).commit()

    assert table.scan("id = 1").to_arrow()["id"].to_pylist() == [1]


@pytest.mark.parametrize(
    "kind", [pa.list_(LEG), pa.large_list(LEG), pa.list_(LEG, 1), pa.map_(pa.string(), LEG)], ids=str
)
def test_a_slice_of_collections_keeps_its_values(cluster: Cluster, name: str, kind: pa.DataType) -> None:
    legs = [[("a", {"kg": n}) if pa.types.is_map(kind) else {"kg": n}] for n in range(3)]
    rows = pa.table({"legs": pa.array([*legs, None], kind)}).slice(1)

    assert table_of(rows, cluster, name).scan().to_arrow().to_pylist() == rows.to_pylist()


def test_a_delete_keeps_a_renamed_member_two_lists_deep(cluster: Cluster, name: str) -> None:
    table = table_of(pa.table({"id": [1, 2], "legs": [[[{"kg": 5}]], [[{"kg": 6}]]]}), cluster, name)
    table.update_schema().rename_column("legs.element.element.kg", "mass").commit()

    table.delete("id = 1")

    assert table.scan().to_arrow()["legs"].to_pylist() == [[[{"mass": 6}]]]


@pytest.mark.parametrize("write", WRITES.values(), ids=WRITES)
def test_another_tables_rows_land_in_the_columns_of_their_names(cluster: Cluster, name: str, write: Write) -> None:
    rows = pa.table({"id": [1], "origin": ["Leeds"], "destination": ["York"]})
    source = table_of(rows, cluster, name)
    target = ours(*cluster.uris).create_table(name + "2", rows.select([0, 2, 1]).schema)

    write(target, source.scan().to_arrow_batch_reader().read_all())

    assert target.scan().to_arrow().to_pylist() == rows.to_pylist()


def test_an_upsert_that_starts_a_branch_writes_all_its_rows(cluster: Cluster, name: str) -> None:
    rows = pa.table({"id": [1, 2], "kg": [5, 6]})
    table = table_of(rows.slice(0, 1), cluster, name)

    table.upsert(rows, ["id"], branch="audit")

    assert table.scan().use_ref("audit").to_arrow().to_pylist() == rows.to_pylist()


def stored(table: Table, rows: pa.Table, **options: Any) -> str:
    path = f"{table.location()}/data/{uuid.uuid4()}.parquet"
    with table.io.new_output(path).create() as file:
        pq.write_table(rows, file, **options)
    return path


def described(table: Table, path: str, records: int, content: DataFileContent, **more: Any) -> DataFile:
    size = len(table.io.new_input(path))
    fields = {"file_format": FileFormat.PARQUET, "partition": Record(), "file_size_in_bytes": size, **more}
    file = DataFile.from_args(content=content, file_path=path, record_count=records, **fields)
    file.spec_id = table.spec().spec_id
    return file


def table_by_hour(cluster: Cluster, name: str) -> Table:
    table = ours(*cluster.uris).create_table(name, pa.schema({"id": pa.int64(), "hr": pa.int64()}))
    table.update_spec().add_identity("hr").commit()
    return table


def test_an_imported_partition_of_zero_is_not_null(cluster: Cluster, name: str) -> None:
    table = table_by_hour(cluster, name)
    path = stored(table, pa.table({"id": [1, 2]}, table.schema().select("id").as_arrow()))
    with table.transaction() as transaction, transaction.update_snapshot().fast_append() as files:
        files.append_data_file(described(table, path, 2, DataFileContent.DATA, partition=Record(0)))
    assert len(table.scan("hr = 0").to_arrow()) == 2

    table.delete("id = 1")

    assert table.scan().to_arrow().to_pylist() == [{"id": 2, "hr": 0}]


@pytest.mark.parametrize(("hours", "statistics"), [([7, None], True), ([7, 7], False)])
def test_add_files_guesses_no_partition(cluster: Cluster, name: str, hours: list[int], statistics: bool) -> None:
    table = table_by_hour(cluster, name)
    table.add_files([stored(table, pa.table({"id": [1], "hr": pa.array([hour], pa.int64())})) for hour in (7, None)])

    with pytest.raises(ValueError, match="Cannot tell a file's partition"):
        table.add_files([stored(table, pa.table({"id": [1, 2], "hr": hours}), write_statistics=statistics)])


def test_position_deletes_in_trinos_encoding_are_read(cluster: Cluster, name: str) -> None:
    table = table_of(pa.table({"id": [1, 2]}), cluster, name)
    (task,) = table.scan().plan_files()
    positions = pa.table({"file_path": [task.file.file_path], "pos": [0]})
    path = stored(table, positions, use_dictionary=False, column_encoding={"file_path": "DELTA_LENGTH_BYTE_ARRAY"})
    deletes = described(table, path, 1, DataFileContent.POSITION_DELETES)

    scan = ArrowScan(table.metadata, table.io, table.schema(), ALWAYS_TRUE)

    assert scan.to_table([FileScanTask(task.file, {deletes})])["id"].to_pylist() == [2]


def delete_by_key(table: Table, key: int) -> None:
    path = stored(table, pa.table({"id": [key]}, table.schema().as_arrow()))
    bounds = {1: key.to_bytes(8, "little")}
    delete = described(
        table, path, 1, DataFileContent.EQUALITY_DELETES, equality_ids=[1], lower_bounds=bounds, upper_bounds=bounds
    )
    commit_deletes(table, delete)


def test_a_delete_lands_beside_an_equality_delete_of_other_keys(cluster: Cluster, name: str) -> None:
    table = table_of(pa.table({"id": [1, 2, 3]}), cluster, name)
    delete_by_key(table, 100)

    table.delete("id = 1")

    assert table.scan("id < 100").to_arrow()["id"].to_pylist() == [2, 3]


@pytest.mark.parametrize("stock", [False, True])
def test_a_delete_brings_back_no_row_of_an_equality_delete(cluster: Cluster, name: str, stock: bool) -> None:
    table = table_of(pa.table({"id": [1, 2, 3]}), cluster, name)
    delete_by_key(table, 3)
    if stock:
        table = load_catalog("plain", uri=cluster.uris[0]).load_table(name)

    with pytest.raises(BadRequestError, match="equality deletes"):
        table.delete("id = 1")

    (task,) = table.refresh().scan("id = 2").plan_files()
    assert task.file.record_count == 3


@pytest.mark.parametrize(("release", "header"), [("0.9.1", "0.14.1"), ("0.10.0", None)])
def test_nor_does_an_older_pyicebergs_delete(cluster: Cluster, name: str, release: str, header: str | None) -> None:
    """Those name themselves only as the user agent."""
    delete_by_key(table_of(pa.table({"id": [1, 2, 3]}), cluster, name), 3)
    catalog = RestCatalog("plain", uri=cluster.uris[0])
    catalog._session.headers["User-Agent"] = f"PyIceberg/{release}"
    del catalog._session.headers["X-Client-Version"]
    if header:
        catalog._session.headers["X-Client-Version"] = header

    with pytest.raises(BadRequestError, match="equality deletes"):
        catalog.load_table(name).delete("id = 1")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Stock PyIceberg writes a null list as an empty one")
def test_stock_pyiceberg_needs_no_correction(cluster: Cluster, name: str) -> None:
    """In a process of its own, since this one has the corrections."""
    script = f"""
import pyarrow as pa
from pyiceberg.catalog import load_catalog
rows = pa.table([pa.array([None], pa.list_(pa.struct([("kg", pa.int32())])))], ["legs"])
load_catalog("plain", uri={cluster.uris[0]!r}).create_table({name!r}, rows.schema).append(rows)
"""
    subprocess.run([sys.executable, "-c", script], check=True)

    assert ours(*cluster.uris).load_table(name).scan().to_arrow()["legs"].to_pylist() == [None]
