"""The rows that an application gives to a write."""

from __future__ import annotations

from typing import TYPE_CHECKING

from pyiceberg.schema import Schema, index_by_name

if TYPE_CHECKING:
    import pyarrow as pa


def without_foreign_ids(rows: pa.Table, schema: Schema) -> pa.Table:
    """Rows from another table carry its field ids, and PyIceberg would put each value in the column of that id."""
    import pyarrow as pa
    from pyiceberg.io.pyarrow import _HasIds, pyarrow_to_schema, visit_pyarrow

    if not isinstance(rows, pa.Table) or not visit_pyarrow(rows.schema, _HasIds()):
        return rows
    own = index_by_name(schema)
    carried = index_by_name(pyarrow_to_schema(rows.schema, downcast_ns_timestamp_to_us=True))
    if all(own.get(name, field_id) == field_id for name, field_id in carried.items()):
        return rows
    # Once any field lacks an id, PyIceberg matches all of them by name.
    return pa.Table.from_arrays(rows.columns, schema=pa.schema(field.remove_metadata() for field in rows.schema))
