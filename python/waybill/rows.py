"""The rows that an application gives to a write."""

from __future__ import annotations

from typing import TYPE_CHECKING

from pyiceberg.schema import index_by_name
from pyiceberg.table.metadata import TableMetadata

if TYPE_CHECKING:
    import pyarrow as pa


def without_foreign_ids(rows: pa.Table, table: TableMetadata) -> pa.Table:
    """Rows from another table carry its field ids, and PyIceberg would put each value in the column of that id."""
    import pyarrow as pa

    if not isinstance(rows, pa.Table) or not foreign_columns(rows.schema, table):
        return rows
    # Once any field lacks an id, PyIceberg matches all of them by name.
    return pa.Table.from_arrays(rows.columns, schema=pa.schema(field.remove_metadata() for field in rows.schema))


def foreign_columns(columns: pa.Schema, table: TableMetadata) -> list[str]:
    """Those that carry another field id than their name has in the table, or last had before a rename."""
    from pyiceberg.io.pyarrow import _HasIds, pyarrow_to_schema, visit_pyarrow

    if not visit_pyarrow(columns, _HasIds()):
        return []
    schemas = (*table.schemas, table.schema())
    own = {name: field_id for schema in schemas for name, field_id in index_by_name(schema).items()}
    carried = index_by_name(pyarrow_to_schema(columns, downcast_ns_timestamp_to_us=True))
    return [name for name, field_id in carried.items() if own.get(name) != field_id]
