"""Writes leave exactly the rows that they were given, where stock PyIceberg's do not."""

import math
from collections.abc import Callable
from contextlib import suppress

import pyarrow as pa
import pytest
from conftest import Cluster
from pyiceberg.catalog import Catalog, load_catalog
from pyiceberg.exceptions import BadRequestError, CommitFailedException
from pyiceberg.table import Table
from pyiceberg.types import DoubleType
from test_catalog import ours

pytestmark = pytest.mark.filterwarnings("ignore:Delete operation did not match")

Write = Callable[[Table, pa.Table], object]
WRITES: dict[str, Write] = {
    "append": lambda table, rows: table.append(rows),
    "overwrite": lambda table, rows: table.overwrite(rows),
    "upsert": lambda table, rows: table.upsert(rows, ["id"]),
}
MERGING = {"commit.manifest-merge.enabled": "true", "commit.manifest.min-count-to-merge": "2"}


def weights(*kg: float) -> pa.Table:
    return pa.table({"id": range(len(kg)), "kg": kg})


def delete_and_set_a_property(table: Table) -> None:
    with table.transaction() as transaction:
        transaction.delete("id = 1")
        transaction.set_properties(erased="1")


@pytest.mark.parametrize(
    "write",
    [lambda table: table.upsert(weights(5.0), ["id"]), lambda table: table.delete("id = 1"), delete_and_set_a_property],
)
def test_a_write_that_finds_nothing_to_do_conflicts_if_it_looked_at_an_old_version(
    cluster: Cluster, name: str, write: Callable[[Table], object]
) -> None:
    table = ours(*cluster.uris).create_table(name, weights(5.0).schema)
    table.append(weights(5.0))
    write(table)
    ours(*cluster.uris).load_table(name).overwrite(weights(6.0, 7.0))

    with pytest.raises(CommitFailedException):
        write(table)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Stock PyIceberg sends nothing, and returns")
def test_a_stock_upsert_on_an_old_version_takes_effect_or_conflicts(cluster: Cluster, name: str) -> None:
    table = load_catalog("plain", uri=cluster.uris[0]).create_table(name, weights(5.0).schema)
    table.append(weights(5.0))
    ours(*cluster.uris).load_table(name).overwrite(weights(6.0))

    with suppress(CommitFailedException):
        table.upsert(weights(5.0), ["id"])
        assert table.refresh().scan().to_arrow()["kg"].to_pylist() == [5.0]


def hides_a_nan(table: Table) -> bool:
    column = table.schema().find_field("kg").field_id
    (task,) = table.refresh().scan().plan_files()
    return column in task.file.upper_bounds and not (task.file.nan_value_counts or {}).get(column)


@pytest.mark.parametrize("write", WRITES.values(), ids=WRITES)
def test_no_files_bounds_hide_a_nan(cluster: Cluster, name: str, write: Write) -> None:
    rows = weights(0.1, math.nan, 0.2)
    table = ours(*cluster.uris).create_table(name, rows.schema)

    write(table, rows)
    assert not hides_a_nan(table)

    table.delete("id = 2")
    assert not hides_a_nan(table)


@pytest.mark.parametrize("properties", [{}, {"format-version": "1"}, MERGING], ids=str)
@pytest.mark.parametrize("write", WRITES.values(), ids=WRITES)
def test_no_stock_files_bounds_hide_a_nan(
    cluster: Cluster, name: str, write: Write, properties: dict[str, str]
) -> None:
    rows = weights(0.1, math.nan, 0.2)
    table = load_catalog("plain", uri=cluster.uris[0]).create_table(name, rows.schema, properties=properties)

    write(table, rows)
    assert not hides_a_nan(table)

    table.delete("id = 2")
    assert not hides_a_nan(table)


@pytest.mark.parametrize("properties", [{}, {"format-version": "1"}, MERGING], ids=str)
def test_a_stock_transaction_lands_though_each_step_is_repaired(
    cluster: Cluster, name: str, properties: dict[str, str]
) -> None:
    rows = weights(0.1, math.nan, 0.2, 0.3, 0.4, 0.5)
    catalog = load_catalog("plain", uri=cluster.uris[0])
    with catalog.create_table_transaction(name, rows.schema, properties=properties) as steps:
        steps.append(rows[:2])
        steps.append(rows[2:3])
    table = catalog.load_table(name)
    with table.transaction() as steps:
        steps.append(rows[3:5])
        steps.delete("id in (0, 2, 3)")
        steps.append(rows[5:])

    assert sorted(table.scan().to_arrow()["id"].to_pylist()) == [1, 4, 5]
    assert [list(task.file.upper_bounds) for task in table.scan().plan_files()] == [[1]] * 3


def finds_a_row_beside_a_long_text(catalog: Catalog, name: str, write: Write) -> bool:
    rows = pa.table({"id": range(4), "note": ["delivered", "delivered", "lost", "z" * 5000]})
    table = catalog.create_table(name, rows.schema, properties={"write.parquet.row-group-limit": "2"})
    write(table, rows)
    return len(list(table.scan("note = 'lost'").plan_files())) == 1


@pytest.mark.parametrize("write", WRITES.values(), ids=WRITES)
def test_bounds_hold_for_a_row_group_with_a_long_text(cluster: Cluster, name: str, write: Write) -> None:
    assert finds_a_row_beside_a_long_text(ours(*cluster.uris), name, write)


def test_stock_bounds_hold_for_a_row_group_with_a_long_text(cluster: Cluster, name: str) -> None:
    assert finds_a_row_beside_a_long_text(load_catalog("plain", uri=cluster.uris[0]), name, WRITES["append"])


def test_sound_bounds_of_several_row_groups_stay(cluster: Cluster, name: str) -> None:
    rows = pa.table({"note": ["delivered", "late", None, None]})
    properties = {"write.parquet.row-group-limit": "2"}
    table = load_catalog("plain", uri=cluster.uris[0]).create_table(name, rows.schema, properties=properties)

    table.append(rows)

    assert not table.scan("note = 'lost'").plan_files()


def test_an_upsert_compares_with_the_current_columns(cluster: Cluster, name: str) -> None:
    table = ours(*cluster.uris).create_table(name, weights(5.0).schema)
    table.append(weights(5.0))
    table.update_schema().delete_column("kg").commit()
    table.update_schema().add_column("kg", DoubleType()).commit()

    table.upsert(weights(5.0), ["id"])

    assert table.scan().to_arrow()["kg"].to_pylist() == [5.0]


@pytest.mark.parametrize("write", WRITES.values(), ids=WRITES)
def test_rows_are_not_doubled_into_the_partitions_of_both_zeros(cluster: Cluster, name: str, write: Write) -> None:
    rows = weights(0.0, -0.0)
    table = ours(*cluster.uris).create_table(name, rows.schema)
    table.update_spec().add_identity("kg").commit()

    with pytest.raises(ValueError, match=r"both 0\.0 and -0\.0"):
        write(table, rows)

    assert table.refresh().current_snapshot() is None


def test_stock_rows_are_not_doubled_into_the_partitions_of_both_zeros(cluster: Cluster, name: str) -> None:
    rows = weights(0.0, -0.0)
    table = load_catalog("plain", uri=cluster.uris[0]).create_table(name, rows.schema)
    table.update_spec().add_identity("kg").commit()

    with pytest.raises(BadRequestError, match=r"0\.0 as to -0\.0"):
        table.append(rows)
    table.append(weights(0.0, 1.0))

    assert table.scan().count() == 2
