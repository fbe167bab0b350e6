"""PyIceberg has no writer for a manifest of deletes."""

import pytest
from pyiceberg import manifest
from pyiceberg.table import Table
from pyiceberg.table.snapshots import Operation
from pyiceberg.types import IntegerType


def commit_deletes(table: Table, deletes: manifest.DataFile) -> None:
    with pytest.MonkeyPatch.context() as patch:
        ids = manifest.DATA_FILE_TYPE[2].field_by_name("equality_ids").field_type
        patch.setitem(vars(ids), "element_type", IntegerType())
        header = manifest.ManifestWriterV2._meta.fget
        patch.setattr(manifest.ManifestWriterV2, "content", lambda _: manifest.ManifestContent.DELETES)
        patch.setattr(manifest.ManifestWriterV2, "_meta", property(lambda it: header(it) | {"content": "deletes"}))
        with table.transaction() as transaction, transaction.update_snapshot().fast_append() as files:
            files._operation = Operation.DELETE
            files.append_data_file(deletes)
