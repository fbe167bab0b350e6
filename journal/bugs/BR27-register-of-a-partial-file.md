# BR27: a register or import of a partial file lost history

**Found by** four models that tested 60f72f1d, each by another route.

**How it showed.** Each of these succeeded, and left only the newest snapshots: Trino's unregister and register of a table with a window, `waybill import` from another cluster,
a later window's file over a restored table, and the Java client's copy over its table.

**Cause.** A window's file was refused only if the replaced table had the very parent at which the window ended. The client's copy had marks of its own, which a register did not know.

**Fix.** The catalog and the client write the same `Placeholders`, and a register of any file that lists one gets 400, [unless it accepts the loss](../lossy-registers.md).
Trino's pair succeeds with all of history, because of [BR25's fix](BR25-drop-leaves-a-stale-file.md).

**Tests.** `LossyRegisterTest`, which also has the marks of 60f72f1d. With the refusals taken out, 12 of its 15 cases fail. `PagedHistoryTest` registers a real copy.

**Cost.** To import a table from another Waybill, turn its window off there or unregister it. Recovery from a window's file takes `accept-loss=true`.
