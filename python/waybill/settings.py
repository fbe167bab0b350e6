"""A table's writers must not configure the clients of its readers."""

from pyiceberg.table import TableProperties
from pyiceberg.table.metadata import TableMetadata


def without_class_to_load(table: TableMetadata) -> TableMetadata:
    """The metadata to write files by. PyIceberg would import whichever location provider the table names."""
    if TableProperties.WRITE_PY_LOCATION_PROVIDER_IMPL not in table.properties:
        return table
    others = dict(table.properties)
    del others[TableProperties.WRITE_PY_LOCATION_PROVIDER_IMPL]
    return table.model_copy(update={"properties": others})
