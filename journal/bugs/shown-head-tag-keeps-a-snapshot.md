# Iceberg before 1.10 cannot expire the snapshot under the head tag

- **Found by** a model that ran Iceberg 1.9.2 against a real node. It came with showing the tag before it is set.
- **Showed:** after a replace without rows, no expiry removed the last snapshot or its files. An expiry by id of a new table's staged snapshot threw "Still referenced by refs". So did a transaction that rolled back and then expired the former head. Iceberg 1.12 did all three.
- **Cause:** the library keeps what a ref names, and it is shown `waybill-head` on main's head, or on the newest snapshot of a table without refs.
- **Open,** rank 3, with nothing built. The load before such an expiry is also the load before a transaction that appends and expires. Without a second ref that one deletes live files, which is worse.
- **Test:** `HeadTagTest.anOldExpiryTakesTheLastSnapshotOfAnEmptiedTable`, which is expected to fail.
