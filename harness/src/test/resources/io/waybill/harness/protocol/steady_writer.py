"""Does with Waybill's Python package what SteadyWriter.java does with its Java client."""

import json
import select
import sys

import pyarrow as pa
import waybill

catalog = waybill.WaybillCatalog("steady", **json.loads(sys.argv[1]))
table = catalog.create_table("db.python", pa.schema({"id": pa.int64()}))
print(waybill.__file__, flush=True)
kept = []
while not select.select([sys.stdin], [], [], 0)[0]:
    row = len(kept) + 1
    table.append(pa.table({"id": [row, -row]}))
    table.delete(f"id = {-row}")
    kept.append(row)
    print(len(kept), flush=True)
assert sorted(table.refresh().scan().to_arrow()["id"].to_pylist()) == kept
