# The grants of a namespace that 60f72f1d dropped open the next one

**Found by** a model, testing the fix for [dropped namespaces' grants](dropped-namespaces-grants.md), whose page notes the gap as a cost.

**How it showed.** On a secured cluster of 60f72f1d, grant `write` on a namespace and drop the namespace. Upgrade, and create it again with a table.
The old grant's holder loads and changes that table. If the drop comes after the upgrade, it gets 403.

**Cause.** `LeftGrants` ends only the grants that a drop has marked. 60f72f1d marks none, for a table or view either.

**Fix.** The rule is turned round. Every grant on a free name counts as left, unless it was set while the name was free, which now writes a *promise*.
An unmarked grant is taken to be for the table that last had the name, so an undrop keeps it. While a node of 60f72f1d is a member, unmarked grants [go with the name](grants-ended-during-an-upgrade.md).

**Rejected.** Marking all such grants once after the upgrade. A create before that sweep would still inherit them.

**A wrong step.** Reading the grant as a condition made it pass for one that the change rests on, which `isOwn` keeps. The test caught that.

**Cost.** A create or rename seeks once for each holder of grants, as a drop already did. A grant that an earlier release set ahead of its table ends too, since nothing stored tells it apart. The node's log names its holder.

**Test.** `LeftGrantsUpgradeTest`.
