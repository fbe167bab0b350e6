# Publishing several tables

Two audit branches could be published atomically only with hand-built JSON.

| Option | Result |
| --- | --- |
| Each client loads the tables, and sends a standard transaction | The test of ancestry would be written three times, and a window hides what it needs. The request names the heads that it saw, so a rerun under a saved key is another request |
| **One endpoint that names only the branch** | The node builds that transaction from its rows, so it is held to every guard. The request never changes, and its key replays it |
| Cherry-pick when `main` has moved | It would publish a state that nobody audited. Not built |

A table whose `main` already has the branch's head is left alone, so a rerun without a key does not undo later commits.

Spark finds procedures only through a catalog's class, so the client's jar has a subclass of Iceberg's. That makes the build download Spark's API and Iceberg's runtime jar to compile against.
The first version was one class for both the bound and the unbound procedure. Spark took it for bound, and so neither ordered its named arguments nor filled in the default.
