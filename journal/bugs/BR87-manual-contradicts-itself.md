# BR87: the manual contradicts itself

**Open,** rank 3.

**Found by** a model, reviewing the tests, journal and manual of 60f72f1d.

**How it showed.** 23 places disagreed with another page, and testers met more. Pages have been rewritten since, and the list was not checked again. It included:

| Subject | One page | Another |
| --- | --- | --- |
| A key's life | fault-tests.md: refused at 25 hours | commits.md: counted from its decision |
| A refused commit's files | promises.md: may be deleted | limits.md: may be in use |
| A commit that one disk holds | promises.md: never served without | failures.md: `trust-disk` can lose it |
| Managed tables | No engine deletes | Trino, PyIceberg and DuckDB ignore the setting |
| An erased row's file | Gone in 7 days and 75 minutes | Kept in a shared directory, and while any table is unreadable |
| A change while storage is down | failures.md: 503 in 3 s | replication.md: fails after 10 s |
| The heap | operations.md: grows | The changelog: whole from the start |
| The peak on three machines | benchmarks.md: missed, and void | scale.md: carried |
| 401 | commits.md: never for a change | security.md: for changes under `/v1/admin/` |
| Revoked access after a restore | grants.md: stays away | archive.md: could come back |
| A transaction's grant | grants.md: `write` | openapi.yaml: as for an append |

**Cause.** Promises are stated on several pages, and an exception was added to only one.

**Suggested fix, not tried.** State each promise once, with its exceptions, and link to it.

**Test.** None. `DocumentLinksTest` checks links, and not what pages say.
