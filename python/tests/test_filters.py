"""Scans, counts and deletes take the same rows: those for which a filter is true."""

import math
import operator
import random
import struct
from ctypes import c_float
from datetime import date, datetime, time, timedelta, timezone
from decimal import Decimal
from typing import Any
from uuid import UUID

import pyarrow as pa
import pytest
from conftest import Cluster
from pyarrow import orc
from pyiceberg import expressions as e
from pyiceberg.manifest import DataFileContent, FileFormat
from pyiceberg.schema import Schema
from pyiceberg.table import DataScan, Table
from pyiceberg.transforms import TruncateTransform, YearTransform
from pyiceberg.typedef import Record
from pyiceberg.types import DoubleType, LongType, NestedField
from test_catalog import ours
from test_deletes import COMPARISONS, Drawn, drawn_filter, ids
from test_inherited_bugs import described, stored, table_of

pytestmark = pytest.mark.filterwarnings("ignore:Delete operation did not match")

WHOLE = [2, Decimal("1.5"), Decimal("2.4"), Decimal("-0.5"), Decimal("2.0"), "1.5", 2**31, -(2**70)]
REAL = [0.1, 0.7, c_float(0.1).value, Decimal("0.7"), 5, 1e39, -1e39, math.inf]
# By column: its first type, its values, and the literals that it is compared with.
COLUMNS: dict[str, tuple[pa.DataType, list[Any], list[Any]]] = {
    "whole": (pa.int32(), [-1, 0, 1, 2, 3, 2**31 - 1], WHOLE),
    "single": (pa.float32(), [0.1, 0.7, 5, math.inf, math.nan], REAL),
    "widened": (pa.float32(), [0.1, 0.7, 5, math.inf], REAL),
    "price": (pa.decimal128(5, 1), [Decimal("0.1"), Decimal("0.2")], [0.1, 0.14, 0.15, 0.2, 1, 10**4, -(10**40)]),
    "text": (pa.string(), ["a", "ab", "abc", "abd", "b"], ["a", "ab", "abc", "c"]),
    "added": (pa.int64(), [1, 2, 3], WHOLE),
}


def stored_rows(table: Table, rows: list[dict[str, Any]], **options: Any) -> str:
    return stored(table, pa.Table.from_pylist(rows, table.schema().as_arrow()), **options)


def add_file(table: Table, path: str, records: int, **description: Any) -> None:
    with table.transaction() as transaction, transaction.update_snapshot().fast_append() as files:
        files.append_data_file(described(table, path, records, DataFileContent.DATA, **description))


def assert_selects(table: Table, rows: str | e.BooleanExpression, matched: list[int]) -> None:
    assert sorted(table.scan(rows).to_arrow()["id"].to_pylist()) == matched, rows
    assert table.scan(rows).count() == len(matched), rows


def assert_takes(table: Table, rows: str | e.BooleanExpression, matched: list[int]) -> None:
    assert_selects(table, rows, matched)
    left = [each for each in ids(table) if each not in matched]
    table.delete(rows)
    assert ids(table) == left, rows


def on_format_3(table: Table, *columns: NestedField) -> DataScan:
    """A scan of the table's files under other columns, since PyIceberg writes no table of that format."""
    schema = Schema(*columns, schema_id=table.schema().schema_id)
    return DataScan(table.metadata.model_copy(update={"schemas": [schema], "format_version": 3}), table.io)


@pytest.mark.parametrize(
    ("rows", "matched"),
    [("kg >= 2.4", [3]), ("kg <= 1.5", [1]), ("kg in (1.5, 2.0)", [2]), (f"kg = '{2**53 + 1}'", [])],
)
def test_an_integer_is_compared_with_the_number_as_written(
    cluster: Cluster, name: str, rows: str, matched: list[int]
) -> None:
    assert_takes(table_of(pa.table({"id": [1, 2, 3], "kg": [1, 2, 2**53]}), cluster, name), rows, matched)


def test_a_float_is_compared_in_32_bits(cluster: Cluster, name: str) -> None:
    table = ours(*cluster.uris).create_table(name, pa.schema({"id": pa.int64(), "kg": pa.float32()}))
    path = stored_rows(table, [{"id": 1, "kg": 0.1}, {"id": 2, "kg": 5}])
    bounds = {"lower_bounds": {2: struct.pack("<f", 0.1)}, "upper_bounds": {2: struct.pack("<f", 5)}}
    add_file(table, path, 2, null_value_counts={2: 0}, nan_value_counts={2: 0}, **bounds)

    assert_selects(table, "kg = 0.1", [1])
    assert_takes(table, "kg > 0.1", [2])


@pytest.mark.parametrize(
    ("kind", "held", "rows", "matched"),
    [
        ("float", 2**24, f"kg >= {2**24 + 1}", []),
        ("float", 2**24, f"kg < '{2**24 + 1}'", [1]),
        ("double", 2**53, f"kg in (5, {2**53 + 1})", []),
        ("double", 2**53 + 4, f"kg > {2**53 + 3}", [1]),
        ("double", 2**53, f"kg = {2**53}", [1]),
        ("float", 0, e.GreaterThanOrEqual("kg", 1e-50), []),
        ("double", 0, "kg > '-1e-400'", [1]),
        ("double", math.inf, "kg <= '1e400'", []),
        ("float", math.inf, "kg = '1e400'", []),
        ("double", math.inf, "kg = 'inf'", [1]),
        ("double", 0.1, "kg = 0.1", [1]),
    ],
)
def test_only_a_fractions_last_digits_are_rounded(
    cluster: Cluster, name: str, kind: str, held: float, rows: str | e.BooleanExpression, matched: list[int]
) -> None:
    assert_takes(table_of(pa.table({"id": [1], "kg": pa.array([float(held)], kind)}), cluster, name), rows, matched)


class WithNanos(datetime):
    """As a timestamp of pandas."""

    nanosecond = 1


EAST = timezone(timedelta(hours=2))
MOMENTS = pa.table({"id": [1], "day": [date(2027, 1, 9)], "at": [datetime(2027, 1, 9)], "hour": [time(12)]})


@pytest.mark.parametrize(
    ("column", "moment"),
    [
        ("day", datetime(2027, 1, 9, 12)),
        ("day", datetime(1969, 12, 31, 12)),
        ("day", datetime(2027, 1, 10, tzinfo=EAST)),
        ("day", "2027-01-09T12:00:00"),
        ("at", WithNanos(2027, 1, 9)),
        ("at", "2027-01-09T00:00:00.000000001"),
        ("hour", time(12, tzinfo=EAST)),
        ("hour", "12:00:00+02:00"),
        ("hour", "12:00:00.000000001"),
    ],
)
def test_no_time_is_cut_to_fit_its_column(cluster: Cluster, name: str, column: str, moment: Any) -> None:
    table = table_of(MOMENTS, cluster, name)

    with pytest.raises(ValueError, match=r"cannot hold|Could not convert|Invalid timestamp"):
        table.delete(e.GreaterThanOrEqual(column, moment))
    with pytest.raises(ValueError, match=r"cannot hold|Could not convert|Invalid timestamp"):
        table.scan(e.In(column, [moment, MOMENTS[column][0].as_py().isoformat()])).count()
    assert ids(table) == [1]


@pytest.mark.parametrize(("column", "moment"), [("day", datetime(2027, 1, 9)), ("hour", "12:00:00.000000000Z")])
def test_a_time_that_loses_nothing_is_taken(cluster: Cluster, name: str, column: str, moment: Any) -> None:
    assert_takes(table_of(MOMENTS, cluster, name), e.EqualTo(column, moment), [1])


def test_a_partition_of_a_double_keeps_its_64_bits(cluster: Cluster, name: str) -> None:
    rows = pa.table({"id": [1, 2], "kg": [0.1, 5]})
    table = ours(*cluster.uris).create_table(name, rows.schema)
    table.update_spec().add_identity("kg").commit()
    table.append(rows)

    assert_takes(table, "kg > 0.1", [2])
    assert_takes(table, "kg = 0.1", [1])


@pytest.mark.parametrize("rows", ["kg is nan", "kg != 5", "not kg < 6"])
def test_a_scan_finds_a_nan_beside_one_other_value(cluster: Cluster, name: str, rows: str) -> None:
    assert_takes(table_of(pa.table({"id": [1, 2], "kg": [5, math.nan]}), cluster, name), rows, [2])


@pytest.mark.parametrize("kind", ["float", "double"])
@pytest.mark.parametrize(("rows", "matched"), [("kg in (0, 5)", [1, 2, 3]), ("kg not in (0, 5)", [4])])
def test_a_set_with_a_zero_has_both_zeros(
    cluster: Cluster, name: str, kind: str, rows: str, matched: list[int]
) -> None:
    table = table_of(pa.table({"id": [1], "kg": pa.array([0.0], kind)}), cluster, name)
    table.append(pa.table({"id": [2, 3, 4], "kg": pa.array([0.0, -0.0, 1], kind)}))

    assert_takes(table, rows, matched)


@pytest.mark.parametrize(("old", "new"), [(0.0, 0.0), (-0.0, 0.0), (0.0, -0.0)])
def test_an_upsert_finds_a_key_of_zero(cluster: Cluster, name: str, old: float, new: float) -> None:
    table = table_of(pa.table({"id": [1], "kg": [old]}), cluster, name)

    table.upsert(pa.table({"id": [2, 3], "kg": [new, 5]}), ["kg"])

    assert ids(table) == [2, 3]


@pytest.mark.parametrize(
    ("rows", "matched"),
    [
        ("price = 1.5", [2]),
        ("price in (1.5, 1.505)", [2]),
        ("price >= 1.505", [3]),
        ("price > -0.015", [1, 2, 3]),
        ("price < 999.999", [1, 2, 3]),
        ("price < 5000", [1, 2, 3]),
        ("price >= 1000", []),
        ("price > -1000", [1, 2, 3]),
        ("price != 1000", [1, 2, 3]),
        ("price in (999.99, 1000.0)", [3]),
        ("price not in (1000, -1000)", [1, 2, 3]),
        ("price = 1000 or price <= -1000 or price > 1000 or id = 2", [2]),
    ],
)
def test_a_decimal_is_compared_with_a_number_of_any_scale(
    cluster: Cluster, name: str, rows: str, matched: list[int]
) -> None:
    prices = pa.array(map(Decimal, ["-0.01", "1.50", "999.99"]), pa.decimal128(5, 2))

    assert_takes(table_of(pa.table({"id": [1, 2, 3], "price": prices}), cluster, name), rows, matched)


@pytest.mark.parametrize(
    ("rows", "matched"), [("leg.kg is not null", [1]), ("leg.kg is null", [2]), ("leg.kg = 5", [1])]
)
def test_a_member_of_a_null_struct_is_null(cluster: Cluster, name: str, rows: str, matched: list[int]) -> None:
    legs = [{"id": 1, "leg": {"kg": 5}}, {"id": 2, "leg": None}]
    table = ours(*cluster.uris).create_table(name, pa.Table.from_pylist(legs).schema)
    # As Iceberg's Java library describes an ORC file.
    counts = {"value_counts": {3: 1}, "null_value_counts": {3: 0}}
    bounds = {3: struct.pack("<q", 5)}
    add_file(table, stored_rows(table, legs), 2, lower_bounds=bounds, upper_bounds=bounds, **counts)

    assert_takes(table, rows, matched)


@pytest.mark.parametrize(("rows", "matched"), [("legs is null", [2]), ("legs is not null", [1, 3])])
@pytest.mark.parametrize(
    "legs",
    [
        pa.array([[1], None, []]),
        pa.array([[{"stops": [1]}], None, []]),
        pa.array([{"a": 1}, None, {}], pa.map_(pa.string(), pa.int64())),
    ],
    ids=["list", "deep", "map"],
)
def test_a_filter_tells_a_null_collection(
    cluster: Cluster, name: str, legs: pa.Array, rows: str, matched: list[int]
) -> None:
    table = table_of(pa.table({"id": [1, 2, 3], "legs": legs}), cluster, name)

    assert table.scan(rows).select("id").to_arrow()["id"].to_pylist() == matched
    assert_takes(table, rows, matched)


@pytest.mark.parametrize("rows", ["id != 1", "kg is not null"])
def test_a_batch_reader_filters_rows_with_maps(cluster: Cluster, name: str, rows: str) -> None:
    tags = pa.array([{"a": 1}, {"b": 2}], pa.map_(pa.string(), pa.int64()))
    table = table_of(pa.table({"id": [1, 2], "kg": [None, 5.0], "tags": tags}), cluster, name)

    assert table.scan(rows).to_arrow_batch_reader().read_all()["tags"].to_pylist() == [[("b", 2)]]


def test_an_upsert_updates_a_map(cluster: Cluster, name: str) -> None:
    tags = pa.array([{"a": 1}, {"b": 2}], pa.map_(pa.string(), pa.int64()))
    table = table_of(pa.table({"id": [1, 2], "tags": tags}), cluster, name)

    table.upsert(pa.table({"id": [2], "tags": pa.array([{"c": 3}], tags.type)}), ["id"])

    assert table.scan("id = 2").to_arrow()["tags"].to_pylist() == [[("c", 3)]]


@pytest.mark.xfail(strict=True, raises=pa.ArrowNotImplementedError, reason="Arrow cannot compare UUIDs")
def test_a_filter_finds_a_uuid(cluster: Cluster, name: str) -> None:
    keys = pa.array([UUID(int=1).bytes, UUID(int=2).bytes], pa.uuid())

    assert_takes(table_of(pa.table({"id": [1, 2], "key": keys}), cluster, name), f"key = '{UUID(int=2)}'", [2])


def test_a_filter_by_the_last_date_finds_its_partitions(cluster: Cluster, name: str) -> None:
    table = ours(*cluster.uris).create_table(name, pa.schema({"id": pa.int64(), "due": pa.date32()}))
    table.update_spec().add_field("due", YearTransform()).commit()
    add_file(table, stored_rows(table, [{"id": 1, "due": date(2020, 1, 1)}]), 1, partition=Record(50))

    assert_takes(table, "due > '9999-12-31' or due < '0001-01-01'", [])
    assert_selects(table, "due >= '0001-01-01'", [1])
    assert_takes(table, "due <= '9999-12-31'", [1])


@pytest.mark.xfail(strict=True, raises=pa.ArrowInvalid, reason="Arrow reads ORC's times as nanoseconds")
def test_the_year_9999_is_read_from_orc(cluster: Cluster, name: str) -> None:
    rows = [{"due": datetime(9999, 12, 31)}]
    table = ours(*cluster.uris).create_table(name, pa.Table.from_pylist(rows).schema)
    column = pa.field("due", pa.timestamp("us"), metadata={"iceberg.id": "1"})
    path = f"{table.location()}/rows.orc"
    with table.io.new_output(path).create() as file:
        orc.write_table(pa.Table.from_pylist(rows, pa.schema([column])), file)
    add_file(table, path, 1, file_format=FileFormat.ORC)

    assert table.scan().to_arrow().to_pylist() == rows


def test_not_like_looks_into_a_truncated_partition(cluster: Cluster, name: str) -> None:
    table = ours(*cluster.uris).create_table(name, pa.schema({"id": pa.int64(), "code": pa.string()}))
    table.update_spec().add_field("code", TruncateTransform(2)).commit()
    path = stored_rows(table, [{"id": 1, "code": "abc"}, {"id": 2, "code": "abd"}])
    add_file(table, path, 2, partition=Record("ab"))

    assert not table.scan("code not like 'ab%'").plan_files()
    assert_takes(table, "code not like 'abe%'", [1, 2])


@pytest.mark.parametrize("rows", ["kg != 5", "not kg > 3", "kg not in (5, 6)"])
def test_no_negation_selects_a_null(cluster: Cluster, name: str, rows: str) -> None:
    table = table_of(pa.table({"id": [1]}), cluster, name)
    table.update_schema().add_column("kg", LongType()).commit()
    table.append(pa.table({"id": [2, 3, 4], "kg": [None, 1, 5]}))

    assert_takes(table, rows, [3])


@pytest.mark.parametrize(
    ("kind", "default"),
    [
        ("date", "2020-01-02"),
        ("time", "01:00:00"),
        ("timestamp", "2020-01-02T01:00:00"),
        ("timestamptz", "2020-01-02T01:00:00+00:00"),
        ("uuid", "00000000-0000-0000-0000-000000000007"),
        ("decimal(5, 2)", "1.50"),
        ("float", 0.1),
        ("long", 0),
    ],
)
def test_a_filter_finds_a_default(cluster: Cluster, name: str, kind: str, default: Any) -> None:
    table = table_of(pa.table({"id": [1]}), cluster, name)
    scan = on_format_3(table, *table.schema().fields, NestedField(2, "added", kind, initial_default=default))

    assert scan.filter(e.EqualTo("added", default)).count() == 1
    assert scan.filter(e.NotEqualTo("added", default)).count() == 0


def test_a_delete_keeps_int96_times(cluster: Cluster, name: str) -> None:
    rows = [{"id": 1, "due": datetime(9999, 12, 31)}, {"id": 2, "due": datetime(2020, 1, 1)}]
    table = ours(*cluster.uris).create_table(name, pa.Table.from_pylist(rows).schema)
    add_file(table, stored_rows(table, rows, store_schema=False, use_deprecated_int96_timestamps=True), 2)

    table.delete("id = 2")

    assert table.scan().to_arrow().to_pylist() == rows[:1]


def test_int96_times_keep_their_nanoseconds_in_a_column_that_has_them(cluster: Cluster, name: str) -> None:
    table = ours(*cluster.uris).create_table(name, pa.schema({"due": pa.timestamp("us")}))
    column = NestedField(1, "due", "timestamp_ns")
    path = stored(table, pa.table({"due": [1001]}, Schema(column).as_arrow()), use_deprecated_int96_timestamps=True)
    add_file(table, path, 1)

    assert on_format_3(table, column).to_arrow()["due"][0].value == 1001


@pytest.mark.parametrize("partition", [None, "whole", "single", "widened", "text"])
def test_drawn_filters_take_what_a_plain_model_does(cluster: Cluster, name: str, partition: str | None) -> None:
    draw = random.Random(str(partition))
    table = drawn_table(draw, cluster, name, partition)
    rows, whole = table.scan().to_arrow().to_pylist(), table.metadata.current_snapshot_id

    for number in range(40):
        condition, truth = drawn_filter(draw, number % 3, drawn_predicate)
        matched = sorted(row["id"] for row in rows if truth(row))
        if number % 5:
            assert_selects(table, condition, matched)
        else:
            assert_takes(table, condition, matched)
            table.manage_snapshots().set_current_snapshot(whole).commit()


def drawn_table(draw: random.Random, cluster: Cluster, name: str, partition: str | None) -> Table:
    """Half of its rows are older than the column `added`, and than the type of `widened`."""
    first = {column: kind for column, (kind, _, _) in COLUMNS.items() if column != "added"}
    table = ours(*cluster.uris).create_table(name, pa.schema({"id": pa.int64(), **first}))
    if partition:
        table.update_spec().add_identity(partition).commit()
    for start in range(0, 12, 3):
        if start == 6:
            table.update_schema().update_column("widened", DoubleType()).add_column("added", LongType()).commit()
        rows = [
            {"id": start + n} | {column: draw.choice([None, *values]) for column, (_, values, _) in COLUMNS.items()}
            for n in range(3)
        ]
        table.append(pa.Table.from_pylist(rows, table.schema().as_arrow()))
    return table


def drawn_predicate(draw: random.Random) -> Drawn:
    column = draw.choice(list(COLUMNS))
    literals = draw.sample(COLUMNS[column][2], 2)
    values = [meaning(column, each) for each in literals]
    kind, compare = draw.choice([*COMPARISONS, (e.LessThanOrEqual, operator.le), (e.GreaterThan, operator.gt)])
    choices = [
        *[(kind(column, literals[0]), lambda it: compare(it, values[0]))] * 4,
        (e.In(column, literals), lambda it: it in values),
        (e.NotIn(column, literals), lambda it: it not in values),
    ]
    if column == "text":
        choices += [(e.NotStartsWith(column, literals[0]), lambda it: not it.startswith(values[0]))] * 3
    predicate, test = draw.choice(choices)
    return predicate, lambda row: None if row[column] is None else test(row[column])


def meaning(column: str, literal: Any) -> Any:
    if column in ("single", "widened"):
        return c_float(literal).value if column == "single" and abs(literal) < 1e38 else float(literal)
    return literal if column == "text" else Decimal(str(literal))
