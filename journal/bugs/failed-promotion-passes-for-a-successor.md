# Under two-way replication, a failed promotion passes for a successor

- **Found by** a tester, a model, on real processes, at both promotions of one run. The manual prescribes replication in one direction.
- **Showed:** a promotion was interrupted and run again. The second try needed `--accept-loss` and `--old-cluster-stopped`, and left no notice in the old region itself.
- **Cause,** by reading: the first try's claim replicates back to the old region, where [a claim alone counts as a successor](../claims.md#what-shows-that-a-cluster-has-run-or-was-replaced).
- **Open.** The claim looks just like that of a cluster of 0.6.0 that runs elsewhere, and overlooking one of those lets a key land twice. No test shows it yet.
