"""Bugs of PyIceberg that the package still shares."""

import struct

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from conftest import Cluster
from pyiceberg.table import Table
from pyiceberg.types import LongType
from test_catalog import ours

LEG = pa.struct([("kg", pa.int32())])


def table_of(rows: pa.Table, cluster: Cluster, name: str) -> Table:
    table = ours(*cluster.uris).create_table(name, rows.schema)
    table.append(rows)
    return table


def parcel(number: int, origin: str, destination: str) -> pa.Table:
    return pa.table({"id": [number], "country": [destination], "origin": [{"country": origin}]})


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="PyIceberg filters by the partition source's short name")
def test_a_dynamic_overwrite_replaces_the_partition_of_a_nested_field(cluster: Cluster, name: str) -> None:
    rows = pa.concat_tables([parcel(1, "NL", "DE"), parcel(2, "DE", "NL")])
    table = ours(*cluster.uris).create_table(name, rows.schema)
    table.update_spec().add_identity("origin.country").commit()
    table.append(rows)

    table.dynamic_partition_overwrite(parcel(3, "NL", "FR"))

    assert sorted(table.scan().to_arrow()["id"].to_pylist()) == [2, 3]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="PyIceberg rebuilds such arrays without their nulls")
@pytest.mark.parametrize("kind", [pa.list_(LEG), pa.map_(pa.string(), LEG)], ids=["list", "map"])
def test_a_null_collection_of_structs_is_written_as_null(cluster: Cluster, name: str, kind: pa.DataType) -> None:
    table = table_of(pa.table({"id": [1], "legs": pa.array([None], kind)}), cluster, name)

    # PyIceberg's scan has the same bug, so it cannot show what was written.
    (task,) = table.scan().plan_files()
    with table.io.new_input(task.file.file_path).open() as file:
        assert pq.read_table(file)["legs"].to_pylist() == [None]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="PyIceberg clamps the literal to the greatest int")
def test_a_delete_ignores_a_literal_that_its_column_cannot_hold(cluster: Cluster, name: str) -> None:
    table = table_of(pa.table({"id": pa.array([2**31 - 1], pa.int32())}), cluster, name)

    table.delete("id in (5, 5000000000)")

    assert table.scan().count() == 1


@pytest.mark.xfail(strict=True, raises=struct.error, reason="PyIceberg decodes old bounds by the current type")
def test_a_scan_filters_by_a_column_that_was_widened(cluster: Cluster, name: str) -> None:
    table = table_of(pa.table({"id": pa.array([1, 2], pa.int32())}), cluster, name)

    table.update_schema().update_column("id", LongType()).commit()

    assert table.scan("id = 1").to_arrow()["id"].to_pylist() == [1]
