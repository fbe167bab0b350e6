# `gc.enabled=false` on a namespace does not stop the collector

**Open,** rank 2.

**Found by** a model, testing the operator's tools on one node at 60f72f1d. It showed in two runs of two. The cause is from reading.

**How it showed.** Set `gc.enabled=false` and `waybill.managed=true` on a namespace, with a short retention and grace, and overwrite a table in it. Both properties were accepted and shown,
and the catalog deleted the overwritten file. With `gc.enabled=false` on the table it stayed.

**Cause.** `Managed.collects` inherits `waybill.managed`, but reads `gc.enabled` only from the table. So do `Purge.run` and `Expiry.applyTo`.

**Suggested fix, not tried.** Inherit `gc.enabled` wherever the catalog deletes, and let the catalog's own properties take it.

**Test.** `StalledDeletionTest.aNamespaceThatForbidsDeletionKeepsItsTablesFiles`.
