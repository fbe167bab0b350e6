# The grants of a namespace that 60f72f1d dropped open the next one

**Found by** a model, testing the fix for [dropped namespaces' grants](dropped-namespaces-grants.md), whose page notes the gap as a cost. It is still open.

**How it showed.** On a secured cluster of 60f72f1d, grant `write` on a namespace and drop the namespace. Upgrade, and create it again with a table.
The old grant's holder loads and changes that table. If the drop comes after the upgrade, it gets 403.

**Cause.** `LeftGrants` ends only the grants that a drop has marked. 60f72f1d marks none, for a table or view either.

**Suggested fix.** Once every member runs this release, mark each grant whose name is free. Such a grant may instead be meant for a coming table,
and nothing stored tells the two apart, so the upgrade must log them for the operator to set again. Leave the grants on `none`, which open the metrics.

**Test.** `LeftGrantsUpgradeTest.aNamespaceThatTheLastReleaseDroppedOpensNoLaterOne`, which is expected to fail.
