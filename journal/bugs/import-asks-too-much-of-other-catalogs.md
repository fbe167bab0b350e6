# An import from another catalog failed on requests that it did not need

**Found by** a model that tested the fixes of registers and imports. [The check of inherited retention](import-loses-inherited-retention.md) caused it.

**How it showed.** No table was imported if the source's gateway answered `/v1/catalog` with 503, or if the source refused to show
the properties of a namespace that the target had already.

**Cause.** The check asked every source what its tables inherit, though Iceberg's protocol has no inheritance.

**Fix.** Only a source whose config shows it to be Waybill is asked. Any error but 404 from that route now fails the table. Before, a 401, 403 or 500 passed for no properties.

**Test.** `MigrationTest.anotherCatalogNeedNotShowANamespaceThatWaybillHas`, which failed first.
