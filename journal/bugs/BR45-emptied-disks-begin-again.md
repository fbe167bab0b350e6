# BR45: emptied disks begin an empty catalog over the old warehouse

**Open,** rank 2.

**Found by** a model, comparing the manual of 60f72f1d with the promises.

**How it showed.** When every node's directory is emptied, the nodes become ready and serve no tables, though the warehouse has the old cluster's marks. And if a lifecycle rule
or a listing hides marks, a disk that went back passes for a current one.

**Cause.** Empty founders are how any cluster begins, and marks are looked up under the cluster's id, which the disks held. A missing mark looks like one that was never written.

**Suggested fix, not tried.** Refuse to found a cluster over another's marks, unless the operator restores or asks for a new one. Hidden marks need a second witness, such as the archive.

**Test.** `TroubledStartsTest.emptiedDisksDoNotServeAnEmptyCatalogOverTheOldWarehouse`. Hidden marks have none: with the disk gone back too, the node sees just what it saw before the commit.
