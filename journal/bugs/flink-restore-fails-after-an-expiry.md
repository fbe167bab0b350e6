# Flink's restore fails once the sink's commits have expired

- **Found by** the tester `v2-reruns`, a model, at 58e5e88c.
- **Showed:** real Flink took a savepoint, committed at the next checkpoint and was cancelled. After another writer's commit and an expiry, the restore failed with `NoSuchKey`, with both sinks and both clients. The manual promised "done".
- **Cause:** the savepoint names a temporary manifest, which the sink deleted after its commit. The restored sink no longer finds that commit, so it reads the manifest. [The fix for savepoints](flink-savepoint-lands-twice.md) had been run only where clients cannot delete.
- **Open,** rank 3. The sink fails before it sends a commit, and no rows are lost or doubled. No fix was tried. The manual is corrected.
- **Suggested fix:** keep each sink's last snapshot, and all after it, from an engine's expiry, as the catalog's own expiry does. A stock engine deletes the files of what it asked to expire, so the catalog would have to refuse the request.
- **Test:** `FlinksLateRestoreTest.itSucceedsAfterTheSinksCommitsHaveExpired` is expected to fail. It restores real Flink from a retained checkpoint, and its twin without the expiry passes.
