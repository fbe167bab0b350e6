# `gc.enabled=false` on a namespace does not stop the collector

**Found by** a model, testing the operator's tools on one node at 60f72f1d. It showed in two runs of two. The cause is from reading.

**How it showed.** Set `gc.enabled=false` and `waybill.managed=true` on a namespace, with a short retention and grace, and overwrite a table in it. Both properties were accepted and shown,
and the catalog deleted the overwritten file. With `gc.enabled=false` on the table it stayed.

**Cause.** `Managed.collects` inherits `waybill.managed`, but reads `gc.enabled` only from the table. So do `Purge.run` and `Expiry.applyTo`.

**Fix.** All three ask `Managed.allowsGc`, which inherits, and the catalog's own properties take the name. A drop with a purge notes an inherited `false`, since the namespace is often dropped next.

**Not taken.** Inheriting it in `Managed.collects`, as first suggested. That also decides whether engines may delete, and they do not see a namespace's property, so they would have deleted in the collector's stead.

**Test.** `StalledDeletionTest.aNamespaceThatForbidsDeletionKeepsItsTablesFiles`, `aPurgeHeedsItsNamespaceEvenIfThatIsDroppedToo` and `aTablesOwnGcSettingWinsOverItsNamespaces`.
