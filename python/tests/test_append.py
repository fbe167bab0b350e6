"""Appends go through the append endpoint, and leave the table and its object as PyIceberg's own would."""

import math
import uuid
from collections.abc import Callable
from datetime import date, datetime, time, timezone
from decimal import Decimal
from typing import Any

import pyarrow as pa
import pytest
from conftest import Cluster, Gateway
from pyiceberg.catalog import load_catalog
from pyiceberg.exceptions import CommitFailedException, NoSuchTableError
from pyiceberg.table import Table
from pyiceberg.transforms import Transform, parse_transform
from pyiceberg.types import IcebergType, StringType, UUIDType
from test_catalog import SCHEMA, ids, landed_then, ours, rows

import waybill.append

MOMENTS = [datetime(1960, 1, 1), datetime(2026, 3, 1, 12, 0, 0, 1)]
COLUMNS: list[tuple[pa.DataType, list[Any]]] = [
    (pa.bool_(), [True, False]),
    (pa.int32(), [-7, 2**31 - 1]),
    (pa.int64(), [-(2**62), 3]),
    (pa.float32(), [0.1, -math.inf]),
    (pa.float64(), [0.125, math.inf]),
    (pa.decimal128(20, 8), [Decimal("-12.5"), Decimal("0.00000001")]),
    (pa.date32(), [date(1969, 12, 31), date(2026, 3, 1)]),
    (pa.time64("us"), [time(0), time(23, 59, 59, 999999)]),
    (pa.timestamp("us"), MOMENTS),
    (pa.timestamp("us", "UTC"), [each.replace(tzinfo=timezone.utc) for each in MOMENTS]),
    (pa.string(), ["100019", '\U0001f69a "a"/b']),
    (pa.binary(), [b"\x01", b"\xff\x00"]),
    (pa.binary(3), [b"\x06\x01\x02", b"\xff\x00\x00"]),
]


def held(table: Table) -> list[int]:
    """Without a refresh."""
    return sorted(table.scan().to_arrow()["id"].to_pylist())


def described(table: Table, with_bounds: bool = True) -> list[str]:
    files = [task.file for task in table.scan().plan_files()]
    for file in [] if with_bounds else files:
        file.lower_bounds.clear()
        file.upper_bounds.clear()
    by_column = (
        "column_sizes",
        "value_counts",
        "null_value_counts",
        "nan_value_counts",
        "lower_bounds",
        "upper_bounds",
    )
    return sorted(
        repr(
            [
                file.partition,
                file.record_count,
                file.split_offsets,
                *(dict(getattr(file, it) or {}) for it in by_column),
            ]
        )
        for file in files
    )


def assert_same_files(cluster: Cluster, name: str, keys: pa.Array, transform: str) -> None:
    data = pa.table({"key": keys})
    stock = load_catalog("plain", uri=cluster.uris[0])
    tables = [stock.create_table(name + "_stock", data.schema), ours(*cluster.uris).create_table(name, data.schema)]
    for table in tables:
        table.update_spec().add_field("key", transform).commit()
        table.append(data)

    # The bounds of a float may hide a NaN, so only the stock catalog states them.
    assert described(tables[1]) == described(tables[0], with_bounds=not pa.types.is_floating(keys.type)) != []


@pytest.mark.parametrize("in_manifest", [False, True])
@pytest.mark.parametrize(("kind", "values"), COLUMNS)
def test_files_get_the_partitions_and_statistics_that_pyiceberg_gives_them(
    cluster: Cluster,
    name: str,
    monkeypatch: pytest.MonkeyPatch,
    kind: pa.DataType,
    values: list[Any],
    in_manifest: bool,
) -> None:
    if in_manifest:
        monkeypatch.setattr(waybill.append, "_MAX_INLINE_BYTES", 0)

    assert_same_files(cluster, name, pa.array([*values, None], kind), "identity")


@pytest.mark.parametrize("transform", ["hour", "day", "month", "year", "bucket[4]"])
def test_transformed_partitions_are_those_that_pyiceberg_gives(
    cluster: Cluster, name: str, monkeypatch: pytest.MonkeyPatch, transform: str
) -> None:
    def row_by_row(self: Transform, source: IcebergType) -> Callable[[pa.Array], pa.Array]:
        """Stands in for PyIceberg's optional Rust library."""
        return lambda column: pa.array([self.transform(source)(value) for value in column.to_pylist()], pa.int32())

    monkeypatch.setattr(type(parse_transform(transform)), "pyarrow_transform", row_by_row)

    assert_same_files(cluster, name, pa.array([*MOMENTS, None], pa.timestamp("us")), transform)


def test_a_uuid_partition_is_sent_as_text() -> None:
    value = uuid.UUID("9" * 32)
    assert waybill.append._value(UUIDType(), value.bytes) == str(value)


def test_a_loop_of_appends_fetches_no_history(gateway: Gateway, name: str) -> None:
    table = ours(gateway.uri).create_table(name, SCHEMA)
    gateway.requests.clear()

    for row in range(3):
        table.append(rows(row).cast(table.schema().as_arrow()))
        assert table.current_snapshot().summary["total-records"] == str(row + 1)

    assert gateway.requests == ["POST append"] * 3
    assert held(table) == held(table) == [0, 1, 2]
    assert len(gateway.requests) == 4


@pytest.mark.parametrize("format_version", ["1", "2"])
def test_the_object_shows_the_version_that_its_append_made(cluster: Cluster, name: str, format_version: str) -> None:
    catalog = ours(*cluster.uris)
    table = catalog.create_table(name, SCHEMA, properties={"format-version": format_version})
    rival = catalog.load_table(name)
    rival.append(rows(1))
    rival.update_schema().add_column("note", StringType()).commit()
    table.append(rows(2))
    made = catalog.load_table(name).metadata
    rival.append(rows(3))

    assert table.metadata.model_dump(exclude={"metadata_log"}) == made.model_dump(exclude={"metadata_log"})
    assert table.io.new_input(table.metadata_location).exists()
    assert held(table) == [1, 2]
    with pytest.raises(CommitFailedException):
        table.delete("id = 1")


def test_the_object_still_scans_once_its_table_is_renamed(cluster: Cluster, name: str) -> None:
    catalog = ours(*cluster.uris)
    table = catalog.create_table(name, SCHEMA)
    table.append(rows(1))
    table.append(rows(2))
    catalog.rename_table(name, name + "_renamed")
    catalog.create_table(name, SCHEMA)

    assert held(table) == [1, 2]


def test_an_object_that_could_not_learn_its_version_never_scans_an_older_one(
    cluster: Cluster, gateway: Gateway, name: str
) -> None:
    table = ours(gateway.uri).create_table(name, SCHEMA)
    rival = ours(*cluster.uris)

    def renamed_after(forward: Callable[[], object]) -> None:
        forward()
        rival.rename_table(name, name + "_renamed")

    gateway.faults.append(renamed_after)
    table.append(rows(1))

    with pytest.raises(NoSuchTableError):
        held(table)
    rival.rename_table(name + "_renamed", name)
    assert held(table) == [1]


def test_the_object_has_its_rows_after_a_lost_reply(gateway: Gateway, name: str) -> None:
    table = ours(gateway.uri).create_table(name, SCHEMA)
    gateway.faults.append(landed_then(None))
    table.append(rows(1))

    assert held(table) == [1]


def test_branches_and_tags_are_treated_as_by_pyiceberg(cluster: Cluster, name: str) -> None:
    catalog = ours(*cluster.uris)
    table = catalog.create_table(name, SCHEMA)
    table.append(rows(1))
    head = table.refs()["main"].snapshot_id
    table.manage_snapshots().create_tag(head, "first").create_branch(head, "gone").commit()

    with pytest.raises(ValueError, match="is a tag"):
        table.append(rows(2), branch="first")
    table.append(rows(3), branch="new")
    table.append(rows(4), branch=None)
    catalog.load_table(name).manage_snapshots().remove_branch("gone").commit()
    with pytest.raises(CommitFailedException, match="gone is missing"):
        table.append(rows(5), branch="gone")

    assert table.scan().use_ref("new").to_arrow()["id"].to_pylist() == [3]
    assert ids(table) == [1]


def test_an_append_fails_past_a_rollback_and_on_another_table_of_the_same_name(cluster: Cluster, name: str) -> None:
    catalog = ours(*cluster.uris)
    table = catalog.create_table(name, SCHEMA)
    table.append(rows(1))
    first = table.refs()["main"].snapshot_id
    table.append(rows(2))

    catalog.load_table(name).manage_snapshots().rollback_to_snapshot(first).commit()
    with pytest.raises(CommitFailedException):
        table.append(rows(3))
    catalog.drop_table(name)
    another = catalog.create_table(name, SCHEMA)
    with pytest.raises(CommitFailedException):
        table.append(rows(4))
    assert ids(another) == []


def test_rows_that_do_not_fit_are_refused(cluster: Cluster, name: str) -> None:
    table = ours(*cluster.uris).create_table(name, SCHEMA)

    with pytest.raises(ValueError, match="Mismatch in fields"):
        table.append(pa.table({"id": ["one"]}))
    with pytest.raises(ValueError, match="Expected PyArrow table"):
        table.append([1])
