# BR60: a writer's table property had readers send it their token

**Found by** a model, testing grants and credentials on a secured node with MinIO.

**How it showed.** A principal with `write` on one table set `s3.signer.uri` to a mock. The catalog's admin read the table, and both
PyIceberg and Waybill's Python client sent the admin's bearer token to the mock.

**Cause.** The catalog let a writer set any property, and clients take some for their own settings. Their sources show this:

| Client | Takes from properties |
| --- | --- |
| PyIceberg 0.11.1 | Its whole FileIO and signer, over the application's own settings: endpoints, proxy, role, headers, `uri`, `py-io-impl`. Also a location provider |
| Iceberg's Java library | A location provider. Its Parquet and ORC writers copy every property into Hadoop's configuration. Its FileIO comes from the reply's `config` alone |
| Flink | Every property as an option, such as `dynamic-record-generator-impl` |
| Trino 483 | None found. It refuses a table with a location provider |

No endpoint or class was found to come from a view's or a namespace's properties. They follow the same rule, for other clients.

**Fix.**

- `ClientSettings` names these properties by family. Only an admin of the catalog may add or change one.
- Stored values have no known author. `CheckedProperties` marks each row that this release writes, and a secured cluster shows an unmarked
  row's settings as `waybill.unchecked.NAME`. A registered file's row is unmarked too: only an admin registers, but a writer may have written the file.
- The Python client builds its FileIO without the table's properties. Neither client loads a table's location provider.

Options that were weighed and not built:

| Option | Against it |
| --- | --- |
| Override `s3.signer.uri` in each reply's `config` | Most settings have no value that means "unset", and an override beats the application's own |
| Allow only known properties | Users keep their own notes in properties |
| Delete stored values | Loses an admin's |
| An admin's consent as a property | A writer can set it on an earlier release |
| The mark as a row of its own | It would outlast a writer's change through an old node, during an upgrade |

**Tests.** `ClientSettingsTest`, `IgnoredSettingsTest` and `test_client_settings.py`. Each failed without the fix.

**Cost.**

- Others than admins get 403 for these properties. By its source, that includes Flink's `'connector'='iceberg'` when it has to create its table.
- After an upgrade, register or import, an admin must set the sound ones again.
- Waybill's clients cannot use a custom location provider.
- A row is one byte longer. An unmarked row is parsed once more when it is read. Speed was not measured.

**Not covered.** A client that opens an old metadata file without the catalog still finds the property there. A view's writer chooses its SQL,
`trino.run-as-owner` and, in Spark 4.2, `spark.sql-config.*`. Those engines set the properties themselves, so refusing them would ban their views.
