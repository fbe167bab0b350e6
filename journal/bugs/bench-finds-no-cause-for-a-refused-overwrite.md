# The generator finds no cause for a refused overwrite

Open.

- **Found by** a developer, a model, in `./waybill bench workloads/unlike-commits.json --nodes 1 --scale 3`. It reported a broken promise in 4 of 12 runs.
- **Shows:** the two runs that were kept had `refused_without_cause` for an overwrite. In the one that was read, the catalog had refused nothing as invalid. Iceberg's library threw "Missing required files to delete" on its retry, for a deletion vector that the overwrite never named.
- **Cause,** inferred: the library's first try dropped that vector as dangling, and a rival then dropped it too. `Refusals.causes` would then lack a cause. The other two runs' reports were lost, so their kind is unknown.
- **Not changed:** a checker gains an excuse only once the cause is shown.
- **Test:** none yet.
