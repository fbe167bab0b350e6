"""Writes rows to data files, and describes those for the append endpoint. None of it looks at a table's history."""

from __future__ import annotations

import json
import math
import uuid
from collections.abc import Mapping
from typing import TYPE_CHECKING, Any

from pyiceberg.conversions import to_json
from pyiceberg.io import FileIO
from pyiceberg.manifest import DataFile, ManifestEntry, write_manifest
from pyiceberg.table import DOWNCAST_NS_TIMESTAMP_TO_US_ON_WRITE
from pyiceberg.table.locations import load_location_provider
from pyiceberg.table.metadata import TableMetadata
from pyiceberg.table.refs import MAIN_BRANCH, SnapshotRefType
from pyiceberg.types import FixedType, IcebergType, PrimitiveType, StructType, UUIDType
from pyiceberg.utils.config import Config

from waybill.files import vet
from waybill.rows import without_foreign_ids

if TYPE_CHECKING:
    import pyarrow as pa

# More goes in a manifest, so as to stay well below the limit of a body. The endpoint reads none with fixed partitions.
_MAX_INLINE_BYTES = 4 << 20


def suits_endpoint(table: TableMetadata, branch: str) -> bool:
    """Whether the endpoint does as PyIceberg would.

    It starts a new branch from main, where PyIceberg starts it empty. It cannot write encrypted manifests, and
    PyIceberg has its own errors for a tag and for format 3.
    """
    ref = table.refs.get(branch)
    is_branch = branch == MAIN_BRANCH if ref is None else ref.snapshot_ref_type == SnapshotRefType.BRANCH
    return is_branch and table.format_version <= 2 and "encryption.key-id" not in table.properties


def write_files(table: TableMetadata, io: FileIO, rows: pa.Table) -> list[DataFile]:
    import pyarrow as pa
    from pyiceberg.io.pyarrow import _check_pyarrow_schema_compatible, _dataframe_to_data_files

    if not isinstance(rows, pa.Table):
        raise ValueError(f"Expected PyArrow table, got: {rows}")
    rows = without_foreign_ids(rows, table)
    downcast = Config().get_bool(DOWNCAST_NS_TIMESTAMP_TO_US_ON_WRITE) or False
    _check_pyarrow_schema_compatible(table.schema(), rows.schema, downcast, table.format_version)
    files = list(_dataframe_to_data_files(table, rows, io)) if len(rows) else []
    vet(files, table.schema(), io)
    return files


def request(table: TableMetadata, io: FileIO, branch: str, files: list[DataFile], summary: Mapping[str, str]) -> bytes:
    partition = table.spec().partition_type(table.schema())
    body: dict[str, Any] = {
        "requirements": [{"type": "assert-table-uuid", "uuid": str(table.table_uuid)}],
        "branch": branch,
        "base-snapshot-id": table.refs[branch].snapshot_id if branch in table.refs else None,
        "snapshot-id": table.new_snapshot_id(),
        "schema-id": table.current_schema_id,
        "summary": dict(summary),
        "data-files": [_describe(file, table.default_spec_id, partition) for file in files],
    }
    encoded = json.dumps(body, separators=(",", ":")).encode()
    if len(encoded) > _MAX_INLINE_BYTES and not any(
        isinstance(each.field_type, FixedType) for each in partition.fields
    ):
        return json.dumps(
            body | {"data-files": [], "manifests": [_manifest(table, io, files, body["snapshot-id"])]}
        ).encode()
    return encoded


def _manifest(table: TableMetadata, io: FileIO, files: list[DataFile], snapshot_id: int) -> str:
    location = load_location_provider(table.location, table.properties).new_metadata_location(f"{uuid.uuid4()}-m0.avro")
    output = io.new_output(location)
    with write_manifest(table.format_version, table.spec(), table.schema(), output, snapshot_id, "deflate") as manifest:
        for file in files:
            manifest.add(ManifestEntry.from_args(data_file=file))
    return location


def _describe(file: DataFile, spec_id: int, partition: StructType) -> dict[str, Any]:
    return {
        "content": "data",
        "file-path": file.file_path,
        "file-format": file.file_format.value.lower(),
        "file-size-in-bytes": file.file_size_in_bytes,
        "record-count": file.record_count,
        "spec-id": spec_id,
        "partition": [_value(field.field_type, file.partition[n]) for n, field in enumerate(partition.fields)],
        "partition-field-ids": [field.field_id for field in partition.fields],
        "split-offsets": file.split_offsets,
        "column-sizes": _by_column(file.column_sizes),
        "value-counts": _by_column(file.value_counts),
        "null-value-counts": _by_column(file.null_value_counts),
        "nan-value-counts": _by_column(file.nan_value_counts),
        "bounds-encoding": "hex",
        "lower-bounds": _by_column({column: bound.hex() for column, bound in file.lower_bounds.items()}),
        "upper-bounds": _by_column({column: bound.hex() for column, bound in file.upper_bounds.items()}),
    }


def _by_column(values: Mapping[int, object]) -> dict[str, list[object]]:
    return {"keys": list(values), "values": list(values.values())}


def _value(kind: IcebergType, value: Any) -> object:
    if value is None:
        return None
    if isinstance(value, float) and not math.isfinite(value):
        return json.dumps(value)  # JSON has no such number, so its name goes as text.
    if isinstance(kind, UUIDType) and isinstance(value, bytes):
        return str(uuid.UUID(bytes=value))
    assert isinstance(kind, PrimitiveType)
    return to_json(kind, value)
