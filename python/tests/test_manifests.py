"""What the catalog writes, as read by a library that shares no code with it."""

import uuid
from datetime import date
from decimal import Decimal
from typing import Any

import pyarrow as pa
import pytest
import requests
from conftest import Cluster
from pyiceberg.avro.file import AvroFile
from pyiceberg.catalog.rest import RestCatalog
from pyiceberg.expressions import EqualTo, IsNull, Reference
from pyiceberg.expressions.visitors import manifest_evaluator
from pyiceberg.manifest import ManifestEntry
from pyiceberg.table import Table
from pyiceberg.types import UUIDType

from waybill.resender import mint_key

LOW, HIGH = uuid.UUID("1" * 32), uuid.UUID("9" * 32)

# For each type: two values as JSON, each with the value that a filter takes, or None if that is the same.
VALUES: dict[str, list[tuple[Any, Any]]] = {
    "boolean": [(True, None), (False, None)],
    "int": [(-7, None), (2**31 - 1, None)],
    "long": [(-(2**40), None), (3, None)],
    "float": [(-1.5, None), (2, 2.0)],
    # PyIceberg 0.11 rounds each double that it decodes to a float.
    "double": [(0.125, None), (-3, -3.0)],
    "decimal(9, 2)": [("-12.5", Decimal("-12.50")), ("3.25", Decimal("3.25"))],
    "decimal(38, 0)": [("9" * 38, Decimal("9" * 38)), ("-1", Decimal(-1))],
    "date": [("1969-12-31", date(1969, 12, 31)), ("2026-03-01", None)],
    "time": [("00:00:01", None), ("23:59:59.999999", None)],
    "timestamp": [("1960-01-01T00:00:00", None), ("2026-03-01T12:00:00.000001", None)],
    "timestamptz": [("1960-01-01T00:00:00+00:00", None), ("2026-03-01T12:00:00+00:00", None)],
    "string": [("\uff5e", None), ("\U0001f69a", None)],
    "uuid": [(str(LOW), LOW), (str(HIGH), HIGH)],
    "fixed[3]": [("060102", b"\x06\x01\x02"), ("FF0000", b"\xff\x00\x00")],
    "binary": [("01", b"\x01"), ("FF00", b"\xff\x00")],
}


class Scans:
    """A table whose partition has two fields of one type, and whose manifests are merged early."""

    def __init__(self, cluster: Cluster, name: str, kind: str, format_version: int = 2) -> None:
        namespace, table = name.split(".")
        tables = f"{cluster.uris[0]}/v1/namespaces/{namespace}/tables"
        names = {1: "key", 2: "other key"}
        body = {
            "name": table,
            "schema": {
                "type": "struct",
                "fields": [{"id": n, "name": it, "type": kind, "required": False} for n, it in names.items()],
            },
            "partition-spec": {
                "fields": [
                    {"source-id": n, "field-id": 999 + n, "name": it, "transform": "identity"}
                    for n, it in names.items()
                ]
            },
            "properties": {"format-version": str(format_version), "commit.manifest.min-count-to-merge": "2"},
        }
        requests.post(tables, json=body, timeout=60).raise_for_status()
        self.uri = f"{tables}/{table}/append"
        self.table: Table = RestCatalog("freight", uri=cluster.uris[0]).load_table(name)

    def append(self, *values: Any) -> list[str]:
        """One file for each value."""
        paths = [f"{self.table.location()}/data/{uuid.uuid4()}.parquet" for _ in values]
        for path in paths:
            with self.table.io.new_output(path).create() as out:
                out.write(b"x")
        common = {"content": "data", "spec-id": 0, "file-format": "parquet", "file-size-in-bytes": 1, "record-count": 1}
        files = [
            {**common, "file-path": path, "partition": [value, value]}
            for path, value in zip(paths, values, strict=True)
        ]
        reply = requests.post(self.uri, json={"data-files": files}, headers={"Idempotency-Key": mint_key()}, timeout=60)
        assert reply.status_code == 200, reply.text
        return paths

    def planned(self, row_filter: Any) -> list[str]:
        if isinstance(row_filter, EqualTo) and self.table.schema().find_type("key") == UUIDType():
            return self.planned_by_uuid(row_filter)
        return sorted(task.file.file_path for task in self.table.scan(row_filter).plan_files())

    def planned_by_uuid(self, row_filter: EqualTo) -> list[str]:
        """A scan by PyIceberg 0.11 prunes manifests, and then compares each UUID with bytes, which it never equals."""
        snapshot = self.table.current_snapshot()
        assert snapshot is not None
        may_match = manifest_evaluator(self.table.spec(), self.table.schema(), row_filter)
        return sorted(
            entry.data_file.file_path
            for manifest in filter(may_match, snapshot.manifests(self.table.io))
            for entry in manifest.fetch_manifest_entry(self.table.io)
            if entry.data_file.partition[1] == uuid.UUID(bytes=row_filter.literal.value)
        )


@pytest.mark.parametrize(
    ("kind", "format_version"), [*((kind, 2) for kind in VALUES), ("uuid", 1), ("fixed[3]", 1), ("fixed[3]", 3)]
)
def test_a_filter_finds_each_partition_in_new_and_merged_manifests(
    cluster: Cluster, name: str, kind: str, format_version: int
) -> None:
    scans = Scans(cluster, name, kind, format_version)
    values = [sent for sent, _ in VALUES[kind]]
    # By the seventh append a merge is overdue, and is made at once.
    appends = [scans.append(*values, None) for _ in range(7)]

    snapshot = scans.table.refresh().current_snapshot()
    assert snapshot is not None
    manifests = snapshot.manifests(scans.table.io)
    assert any(manifest.existing_files_count for manifest in manifests)
    for manifest in manifests:
        with AvroFile[ManifestEntry](scans.table.io.new_input(manifest.manifest_path)) as file:
            assert file.header.meta["schema-id"] == "0"
    filters = [
        EqualTo(term=Reference("other key"), value=sent if value is None else value) for sent, value in VALUES[kind]
    ]
    for n, row_filter in enumerate([*filters, IsNull(term=Reference("key"))]):
        assert scans.planned(row_filter) == sorted(paths[n] for paths in appends)


def test_a_rebased_transaction_does_not_bring_its_old_numbers_back(cluster: Cluster, name: str) -> None:
    catalog = RestCatalog("freight", uri=cluster.uris[0])
    row = pa.table({"id": [1]})
    rebasing = {"waybill.rebase.no-merges": "true", "waybill.rebase.no-overwrites": "true"}
    table = catalog.create_table(name, row.schema, properties=rebasing)
    late = table.transaction()
    late.append(row)
    late.append(row)
    catalog.load_table(name).append(row)
    late.commit_transaction()
    catalog.load_table(name).append(row)

    snapshot = table.refresh().current_snapshot()
    assert snapshot is not None
    assert sorted(manifest.sequence_number for manifest in snapshot.manifests(table.io)) == [1, 2, 3, 4]
