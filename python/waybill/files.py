"""What PyIceberg gets wrong about the data files that it writes, put right before any commit names them."""

import math
from collections.abc import Sequence

from pyiceberg.io import FileIO
from pyiceberg.manifest import DataFile, FileFormat
from pyiceberg.schema import Schema, index_by_id
from pyiceberg.types import BinaryType, DoubleType, FixedType, FloatType, StringType


def vet(files: Sequence[DataFile], schema: Schema, io: FileIO) -> None:
    """Leaves out bounds that may not hold for every row. Scans skip a file by them, and a DELETE drops it whole."""
    _require_one_zero(files)
    types = {column: field.field_type for column, field in index_by_id(schema).items()}
    floats = {column for column, kind in types.items() if isinstance(kind, FloatType | DoubleType)}
    texts = {column for column, kind in types.items() if isinstance(kind, StringType | BinaryType | FixedType)}
    for file in files:
        # Iceberg's Java library takes a missing count of NaNs for none.
        doubtful = floats - set(file.nan_value_counts or ())
        if texts & set(file.lower_bounds or ()) and _has_unbounded_row_group(file, io):
            doubtful |= texts
        for bounds in filter(None, (file.lower_bounds, file.upper_bounds)):
            for column in doubtful:
                bounds.pop(column, None)


def _has_unbounded_row_group(file: DataFile, io: FileIO) -> bool:
    """Arrow leaves out a bound of over 4 KB, and PyIceberg then gives the file those of its other row groups."""
    import pyarrow.parquet as pq

    if file.file_format != FileFormat.PARQUET or len(file.split_offsets or ()) < 2:
        return False
    with io.new_input(file.file_path).open() as stream:
        footer = pq.read_metadata(stream)
    groups = map(footer.row_group, range(footer.num_row_groups))
    statistics = (group.column(column).statistics for group in groups for column in range(footer.num_columns))
    return any(each is not None and each.num_values > 0 and not each.has_min_max for each in statistics)


def _require_one_zero(files: Sequence[DataFile]) -> None:
    """PyIceberg makes two partitions of 0.0 and -0.0, and writes the rows of both into each."""
    signs: dict[int, float] = {}
    for file in files:
        for position in range(len(file.partition)):
            value = file.partition[position]
            if isinstance(value, float) and value == 0:
                sign = math.copysign(1, value)
                if signs.setdefault(position, sign) != sign:
                    raise ValueError("A partition column has both 0.0 and -0.0. Add 0.0 to it, which makes them one")
