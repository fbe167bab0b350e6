# A summary alone marks another job's run as done

- **Found by** a tester, a model, at 60f72f1d.
- **Showed:** run 7 was rolled back to be redone. A principal with only `append` added its own row, with `source-snapshot-id` naming the discarded snapshot. The rerun of 7 got 200, and its rows were not in the table. A Spark epoch fared the same.
- **Cause:** `Repeats.picked` gives a snapshot all runs of the source that its summary names.
- **Open,** rank 2.
- **Suggested fix, untried:** count a pick only if it adds its source's files, and refuse an appender's pick of another principal's snapshot.
- **Test:** `MisjudgedRerunsTest.anAppendThatClaimsADiscardedSourceDoesNotMakeItsRunDone`.
