"""No property of a table configures the client, whoever set it."""

import pyarrow as pa
from conftest import Cluster

from waybill import WaybillCatalog

ROWS = pa.table({"id": [1, 2]})
SETTINGS = {
    "s3.signer.uri": "http://127.0.0.1:1",
    "py-io-impl": "absent.FileIO",
    "write.py-location-provider.impl": "absent.Provider",
}


def test_a_tables_properties_name_no_endpoint_or_class(cluster: Cluster, name: str) -> None:
    catalog = WaybillCatalog("ours", uri=cluster.uris[0])
    with catalog.create_table_transaction(name, ROWS.schema, properties=dict(SETTINGS)) as creation:
        creation.append(ROWS)

    for table in (catalog.load_table(name), *catalog.load_tables([name]).tables):
        assert not SETTINGS.keys() & table.io.properties.keys()
        table.append(ROWS)
        table.delete("id = 1")
        assert table.location_provider().new_data_location("f").startswith(table.location())

    table = catalog.load_table(name)
    assert table.scan().to_arrow()["id"].to_pylist() == [2, 2, 2]
    assert SETTINGS.items() <= table.properties.items()
    table.transaction().remove_properties(*SETTINGS).commit_transaction()
    assert not SETTINGS.keys() & table.properties.keys()
