# The demo as a test

The demo has to show the main job and be able to fail. Its engines use only Iceberg's library with default retries, and
know only a URI. Each records what it was told. The rows of a file follow from the file's id, so the audit compares
whole rows as multisets without the record holding them. `AuditTest` plants a lost row, a repeated row, a fork, half a
transaction, a stale load and a refused commit that landed, and each changes the verdict.

Replies are lost at a proxy after the commit has succeeded. Dropping requests at random would mostly test the easy case.
The stock client resends a keyed request after a dropped connection, so the demo also demands that no outcome stays
unknown. The runbook tests reuse the same engines and audit.

It takes 51 s on 32 cores, and 124 s pinned to two (one run each, with other work on the machine).

## What it found

Both turned up in runs that were pinned to two cores.

**A restarted node refused valid commits with 400.** The node caches parsed Avro schemas. Iceberg registers its `map`
logical type with Avro when one of its classes loads, and a restarted node's first act can be to read a manifest. The
cached schema then lacked the type for good, and rebases of merged manifests failed with "Not a list type". No test in
one JVM could see it, since each had written a manifest first. The class is now loaded first, and `FreshJvmTest` reads
in a new JVM.

**An engine hung before its first commit**, with an empty log. Eight starts of that engine with two processors gave one
hang. Its three writers were virtual threads. One was inside Hadoop's `JobConf.<clinit>`, waiting for a monitor; a
second waited for that class. Both were pinned, which left no carrier for the third. The writers are platform threads
now. Any lock taken in a class initialiser can do the same to a node on a small machine.
