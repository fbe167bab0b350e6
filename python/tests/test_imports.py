"""Rows and files that come from outside the table."""

import math
from collections import Counter
from datetime import date, datetime, timezone
from typing import Any

import pyarrow as pa
import pytest
from conftest import Cluster
from pyiceberg.exceptions import BadRequestError
from pyiceberg.manifest import DataFileContent
from pyiceberg.typedef import Record
from pyiceberg.types import StringType
from test_catalog import ours
from test_inherited_bugs import described, stored, table_by_hour, table_of
from test_rows import WRITES

TRIP = pa.table({"id": [1], "origin": ["Leeds"], "destination": ["York"]})


@pytest.mark.parametrize("write", WRITES)
def test_a_column_that_the_table_lacks_fills_no_other(cluster: Cluster, name: str, write: str) -> None:
    source = table_of(TRIP.select(["id", "origin"]), cluster, name)
    target = ours(*cluster.uris).create_table(name + "2", TRIP.select(["id", "destination"]).schema)

    with pytest.raises(ValueError, match="more columns: origin"):
        WRITES[write](target, source.scan().to_arrow_batch_reader().read_all())


def test_rows_from_before_a_rename_keep_their_column(cluster: Cluster, name: str) -> None:
    table = table_of(TRIP, cluster, name)
    rows = table.scan().to_arrow_batch_reader().read_all()
    table.update_schema().rename_column("origin", "start").commit()

    table.append(rows)

    assert table.scan().to_arrow()["start"].to_pylist() == ["Leeds"] * 2


def test_add_files_takes_no_other_tables_field_ids(cluster: Cluster, name: str) -> None:
    source = table_of(TRIP, cluster, name)
    rows = source.scan().to_arrow_batch_reader().read_all()
    target = ours(*cluster.uris).create_table(name + "2", TRIP.select([0, 2, 1]).schema)
    source.add_files([stored(source, rows)])

    with pytest.raises(ValueError, match="another table's field ids"):
        target.add_files([stored(target, rows)])


@pytest.mark.parametrize(
    ("values", "group"), [([0.1, math.nan], 2), (["north", "z" * 5000], 1)], ids=["NaN", "long text"]
)
@pytest.mark.parametrize("source", ["key", "leg.key"])
def test_add_files_sees_partitions_that_bounds_leave_out(
    cluster: Cluster, name: str, source: str, values: list[Any], group: int
) -> None:
    rows = pa.table({"key": values, "leg": [{"key": value} for value in values]})
    table = ours(*cluster.uris).create_table(name, rows.schema)
    table.update_spec().add_identity(source).commit()
    table.add_files([stored(table, rows[:1])])

    with pytest.raises(ValueError, match="Cannot tell a file's partition"):
        table.add_files([stored(table, rows, row_group_size=group)])


@pytest.mark.parametrize("value", [0, date(2026, 3, 4), datetime(2026, 3, 4, 5, tzinfo=timezone.utc)], ids=str)
def test_add_files_gives_a_nested_column_the_partition_that_an_append_does(
    cluster: Cluster, name: str, value: Any
) -> None:
    rows = pa.table({"leg": [{"key": value}, {"key": None}, None]})
    table = ours(*cluster.uris).create_table(name, rows.schema)
    table.update_spec().add_identity("leg.key").commit()

    table.append(rows)
    table.add_files([stored(table, rows[:1]), stored(table, rows[1:])])

    files = Counter((task.file.partition[0], task.file.record_count) for task in table.scan().plan_files())
    assert list(files.values()) == [2, 2]
    with pytest.raises(ValueError, match="Cannot tell a file's partition"):
        table.add_files([stored(table, rows)])


def test_a_scan_filters_by_an_imported_partition_that_it_does_not_select(cluster: Cluster, name: str) -> None:
    table = table_by_hour(cluster, name)
    path = stored(table, pa.table({"id": [1]}, table.schema().select("id").as_arrow()))
    with table.transaction() as transaction, transaction.update_snapshot().fast_append() as files:
        files.append_data_file(described(table, path, 1, DataFileContent.DATA, partition=Record(7)))

    assert table.scan("hr = 7", ("id",)).to_arrow().to_pylist() == [{"id": 1}]


def test_imported_values_pass_to_no_column_that_takes_their_name(cluster: Cluster, name: str) -> None:
    table = ours(*cluster.uris).create_table(name, TRIP.schema)
    table.add_files([stored(table, TRIP)])
    table.update_schema().rename_column("origin", "start").commit()

    with pytest.raises(BadRequestError, match="imported column origin would pass to another column"):
        table.update_schema().add_column("origin", StringType()).commit()

    table.overwrite(table.scan().to_arrow())
    table.update_schema().add_column("origin", StringType()).commit()
    (row,) = table.scan().to_arrow().to_pylist()
    assert (row["start"], row["origin"]) == ("Leeds", None)
