# BR45: emptied disks begin an empty catalog over the old warehouse

**Found by** a model, comparing the manual of 60f72f1d with the promises.

**How it showed.** When every node's directory is emptied, the nodes become ready and serve no tables, though the warehouse has the old cluster's marks. And if a lifecycle rule
or a listing hides marks, a disk that went back passes for a current one.

**Cause.** Empty founders are how any cluster begins, and marks are looked up under the cluster's id, which the disks held. A missing mark looks like one that was never written.

**Fix.** Each node leaves a mark under `founded/`, named by a hash of the founders. Empty founders that find it wait, and ask for a restore. Deleting it is how an operator asks for a new catalog, so there is no setting.
Refusing over any other cluster's marks was rejected: it needs a listing, and bans a second cluster on a warehouse, which works.

**Cost.** One write and one read at a start. A cluster is covered once it has run this release.

**Hidden marks stay open.** If every disk goes back and the later marks vanish too, each byte that a node can read is as it was before the lost commits, so no rule can tell the two states apart.
The archive is no dependable second witness: it is optional, trails the log, and by default lies under the same `_waybill/`. That case can have no test.

**Test.** `TroubledStartsTest.emptiedDisksDoNotServeAnEmptyCatalogOverTheOldWarehouse`.
