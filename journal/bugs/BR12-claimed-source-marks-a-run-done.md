# A summary alone marks another job's run as done

- **Found by** a tester, a model, at 60f72f1d.
- **Showed:** run 7 was rolled back to be redone. A principal with only `append` added its own row, with `source-snapshot-id` naming the discarded snapshot. The rerun of 7 got 200, and its rows were not in the table. A Spark epoch fared the same.
- **Cause:** `Repeats.picked` gives a snapshot all runs of the source that its summary names.
- **Fix:** a run's snapshot keeps a hash of the files that it added (`RunFiles`), and `PickClaim` compares a pick with it. The same files bring the source's runs. Files that are all new bring none, which the file notes can show for a day.
  Anything else leaves the runs in doubt on that branch, and their reruns get "cannot tell". So does a pick of a source with no hash, from an earlier release or a bare metadata file, unless [the file notes confirm it](stock-rerun-of-several-steps-is-refused.md).
- **Rejected:** reading the source's manifests, which an expiry may have deleted. Taking every mismatch for no pick, since the rerun after a pick of half the files would double them.
  Refusing an appender's picks is not needed for a right answer: a true pick brings the run's rows.
- **Cost:** 16 or 24 bytes for each retained snapshot of a run. A false claim can still turn a rerun into a 422.
- **Test:** `MisjudgedRerunsTest`: `anAppendThatClaimsADiscardedSourceDoesNotMakeItsRunDone` and `aPickOfSomeOfItsSourcesFilesLeavesTheRunInDoubt`.
  `RerunsTest.aRunCountsThroughAChainOfCherryPicksInOneRequest` required the bug, since its picks added no files. They now do.
