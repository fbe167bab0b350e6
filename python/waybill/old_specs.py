"""Partition specs whose source columns have since been dropped."""

from pydantic import PrivateAttr
from pyiceberg.partitioning import PartitionSpec
from pyiceberg.schema import Schema, index_by_id
from pyiceberg.table.metadata import TableMetadata
from pyiceberg.types import StructType


class _OldSpec(PartitionSpec):
    _last_schema: Schema = PrivateAttr()

    def partition_type(self, schema: Schema) -> StructType:
        """A source that is left keeps today's type, since filters are bound to that."""
        now, then = super().partition_type(schema), super().partition_type(self._last_schema)
        columns = index_by_id(schema)
        return StructType(
            *((now if each.source_id in columns else then).fields[n] for n, each in enumerate(self.fields))
        )


def with_typed_specs(table: TableMetadata) -> TableMetadata:
    """PyIceberg types every spec's partitions by the current schema, and so cannot rewrite such a spec's manifests."""
    return table.model_copy(update={"partition_specs": [_typed(spec, table) for spec in table.partition_specs]})


def _typed(spec: PartitionSpec, table: TableMetadata) -> PartitionSpec:
    sources = {field.source_id for field in spec.fields}
    if sources <= index_by_id(table.schema()).keys():
        return spec
    for schema in reversed(table.schemas):
        if sources <= index_by_id(schema).keys():
            old = _OldSpec.model_validate({"spec-id": spec.spec_id, "fields": spec.fields})
            old._last_schema = schema
            return old
    return spec
