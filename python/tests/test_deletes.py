"""A delete removes the rows for which its filter is true, and says who removed their files."""

import math
import operator
import random
from collections.abc import Callable
from typing import Any

import pyarrow as pa
import pytest
from conftest import Cluster
from pyiceberg import expressions as e
from pyiceberg.catalog.rest import RestCatalog
from pyiceberg.manifest import ManifestEntryStatus
from pyiceberg.table import Table

from waybill import WaybillCatalog
from waybill.append import write_files

pytestmark = pytest.mark.filterwarnings("ignore:Delete operation did not match")

SCHEMA = pa.schema({"id": pa.int64(), "weight": pa.int64(), "price": pa.float64()})
COMPARISONS = [
    (e.EqualTo, operator.eq),
    (e.NotEqualTo, operator.ne),
    (e.LessThan, operator.lt),
    (e.GreaterThanOrEqual, operator.ge),
]

Row = dict[str, Any]
Truth = Callable[[Row], bool | None]
Drawn = tuple[e.BooleanExpression, Truth]


def ids(table: Table) -> list[int]:
    return sorted(table.scan().to_arrow()["id"].to_pylist())


@pytest.mark.parametrize(
    ("condition", "left"),
    [
        ("weight != 5", [1, 2]),
        ("weight not in (5, 9)", [1, 2]),
        ("not weight = 5", [1, 2]),
        ("weight = 5 or price = 1", [3]),
        ("(weight is null and id = 1) or weight > 5", [1, 2]),
        ("price is not null and price < 2", [1, 3]),
    ],
)
def test_a_delete_takes_only_the_rows_that_match(cluster: Cluster, name: str, condition: str, left: list[int]) -> None:
    table = WaybillCatalog("ours", uri=cluster.uris[0]).create_table(name, SCHEMA)
    table.append(pa.table({"id": [1, 2, 3], "weight": [5, None, 6], "price": [None, 1, math.nan]}, SCHEMA))

    table.delete(condition)

    assert ids(table) == left


def test_a_delete_of_whole_files_spares_one_with_a_null(cluster: Cluster, name: str) -> None:
    table = WaybillCatalog("ours", uri=cluster.uris[0]).create_table(name, SCHEMA)
    table.append(pa.table({"id": [1, 2], "weight": [5, None], "price": [1, 1]}, SCHEMA))
    table.append(pa.table({"id": [3], "weight": [6], "price": [1]}, SCHEMA))

    with table.transaction() as transaction, transaction.update_snapshot().delete() as files:
        files.delete_by_predicate(e.NotEqualTo("WEIGHT", 5), case_sensitive=False)

    assert ids(table) == [1, 2]


@pytest.mark.parametrize("condition", ["price != 5", "price not in (5, 9)", "not price = 5"])
def test_a_delete_spares_a_file_whose_writer_counted_its_nan(cluster: Cluster, name: str, condition: str) -> None:
    table = WaybillCatalog("ours", uri=cluster.uris[0]).create_table(name, SCHEMA)
    rows = pa.table({"id": [1, 2, 3], "weight": [1, 1, 1], "price": [5, 6, math.nan]}, SCHEMA)
    (file,) = write_files(table.metadata, table.io, rows)
    file.nan_value_counts[table.schema().find_field("price").field_id] = 1
    with table.transaction() as transaction, transaction.update_snapshot().fast_append() as files:
        files.append_data_file(file)

    table.delete(condition)

    assert ids(table) == [1]


def table_of_sizes(cluster: Cluster, name: str) -> Table:
    schema = pa.schema({"id": pa.int64(), "size": pa.struct([pa.field("kg", pa.int64(), nullable=False)])})
    table = WaybillCatalog("ours", uri=cluster.uris[0]).create_table(name, schema)
    table.append(pa.table({"id": [1, 2, 3], "size": [{"kg": 1}, {"kg": 3}, None]}, schema))
    return table


@pytest.mark.parametrize(
    ("condition", "left"),
    [
        ("size.kg = 1", [2, 3]),
        ("size.kg > 2", [1, 3]),
        ("size.kg > 0", [3]),
        ("size.kg != 1", [1, 3]),
        ("size.kg is not null", [3]),
        ("size.kg is null", [1, 2]),
        ("size.kg = 1 or id = 3", [2]),
    ],
)
def test_a_delete_may_compare_a_required_member_of_an_optional_struct(
    cluster: Cluster, name: str, condition: str, left: list[int]
) -> None:
    table = table_of_sizes(cluster, name)

    table.delete(condition)

    assert ids(table) == left


@pytest.mark.parametrize("metrics", ["full", "none"])
def test_drawn_filters_delete_what_sql_would(cluster: Cluster, name: str, metrics: str) -> None:
    draw = random.Random(metrics)
    catalog = WaybillCatalog("ours", uri=cluster.uris[0])
    for number in range(30):
        table = catalog.create_table(f"{name}{number}", SCHEMA, properties={"write.metadata.metrics.default": metrics})
        condition, truth = drawn_filter(draw, 3, drawn_predicate)
        # PyIceberg's scans throw if they have to order a null partition.
        if "Than" not in repr(condition) and draw.random() < 0.5:
            table.update_spec().add_identity("weight").commit()
        rows = [
            {"id": n, "weight": draw.choice([None, 1, 2, 3]), "price": draw.choice([None, math.nan, 1.0, 2.0, 3.0])}
            for n in range(draw.randint(1, 6))
        ]
        table.append(pa.Table.from_pylist(rows, SCHEMA))

        table.delete(condition)

        assert ids(table) == [row["id"] for row in rows if not truth(row)], f"{condition} over {rows}"


def drawn_filter(draw: random.Random, depth: int, leaf: Callable[[random.Random], Drawn]) -> Drawn:
    """A filter, and its value for a row, which is None where SQL's is unknown."""
    kind = draw.choice(["leaf", "not", "and", "or"]) if depth else "leaf"
    if kind == "leaf":
        return leaf(draw)
    left, first = drawn_filter(draw, depth - 1, leaf)
    if kind == "not":
        return e.Not(left), lambda row: None if first(row) is None else not first(row)
    right, second = drawn_filter(draw, depth - 1, leaf)
    join, pick = (e.And, min) if kind == "and" else (e.Or, max)
    return join(left, right), lambda row: pick(first(row), second(row), key=[False, None, True].index)


def drawn_predicate(draw: random.Random) -> Drawn:
    column, value = draw.choice(["weight", "price"]), draw.randint(1, 3)
    if draw.random() < 0.2:
        return e.IsNull(column), lambda row: row[column] is None
    kind, compare = draw.choice(COMPARISONS)
    predicate, test = draw.choice(
        [
            *[(kind(column, value), lambda it: compare(it, value))] * 3,
            (e.In(column, {value, 9}), lambda it: it in (value, 9)),
            (e.NotIn(column, {value, 9}), lambda it: it not in (value, 9)),
        ]
    )
    return predicate, lambda row: None if row[column] is None else test(row[column])


@pytest.mark.parametrize("format_version", ["1", "2"])
@pytest.mark.parametrize("client", [RestCatalog, WaybillCatalog])
def test_the_entry_of_a_rewritten_file_names_the_snapshot_that_removed_it(
    cluster: Cluster, name: str, client: type[RestCatalog], format_version: str
) -> None:
    table = client("any", uri=cluster.uris[0]).create_table(name, SCHEMA, properties={"format-version": format_version})
    for some in ([1, 2, 3], [4]):
        table.append(pa.Table.from_pylist([{"id": n} for n in some], SCHEMA))

    with table.transaction() as transaction:
        transaction.overwrite(pa.Table.from_pylist([{"id": 5}], SCHEMA), "id >= 3")
        transaction.delete("id = 1")

    assert ids(table) == [2, 5]
    # PyIceberg labels the removal of a whole file rightly, and that of a rewritten one wrongly.
    needs_repair = client is RestCatalog
    assert [
        (entry.snapshot_id == snapshot.snapshot_id, "/wb-" in manifest.manifest_path)
        for snapshot in table.snapshots()
        for manifest in snapshot.manifests(table.io)
        for entry in manifest.fetch_manifest_entry(table.io, discard_deleted=False)
        if manifest.added_snapshot_id == snapshot.snapshot_id and entry.status == ManifestEntryStatus.DELETED
    ] == [(True, False), (True, needs_repair), (True, needs_repair)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Stock PyIceberg drops the whole file")
def test_a_stock_delete_spares_a_file_with_a_null(cluster: Cluster, name: str) -> None:
    table = RestCatalog("stock", uri=cluster.uris[0]).create_table(name, SCHEMA)
    table.append(pa.table({"id": [1, 2], "weight": [5, None], "price": [1, 1]}, SCHEMA))

    table.delete("weight != 5")

    assert ids(table) == [1, 2]
