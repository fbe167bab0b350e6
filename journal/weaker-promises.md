# Where the manual promised less than the brief

A model compared the manual of `27a0e44` with the brief, and found seventeen places where it promised less. The fixer `manual`, a model,
then judged each by reading the code and the tests. Nothing was run for this page. Most places hold several cases, so each case has a row.

- **Fixed:** the weaker wording is gone. The link is to the bug's page.
- **Listed:** open, under the README's [known issues](../README.md#known-issues). The row quotes that line's subject.
- **No fix:** the row shows why.
- **Not listed:** open, with no line there.
- **Not weaker:** the brief's promise holds.

| Id | Case | State | Evidence |
| --- | --- | --- | --- |
| N1 | Disks are rolled back by a moment, ignore fsync, or have a flipped bit in their newest entries | Fixed | Every change waits for marks in storage: [one disk](bugs/L2-short-rollback.md); [a majority or a sole voter](bugs/L2-rollback-of-a-majority.md) |
| | All voters are rolled back, and start without storage | Listed | "Several voters that are all rolled back at once" |
| | Every disk is emptied, or a disk goes back with the marks in storage | No fix | What is left equals a new cluster, or the truth of an earlier time. That is also past a minority's crash |
| N2 | A restore loses later commits, and their keys get 422 | No fix | It follows the loss of a majority. The outcomes were on those disks, and 422 is the one answer that neither repeats a commit nor denies it |
| | The replaced cluster goes on committing | Fixed | [It halts](bugs/O3-replaced-cluster-serves.md) |
| | Without storage it still answers reads | Listed | "A replaced cluster that cannot reach storage" |
| N3 | A replay shows the current table once a file of its own version is gone | No fix | The original body would point at missing files, which the brief forbids too. Status and snapshot id stay |
| | That replay is a 422 if the caller may no longer read | No fix | A 200 must hold a table. The original is gone, and the current one is not the caller's to see. The 422 has the receipt |
| | A replay showed another version though its files were there | Fixed | [Registers and repeated runs](bugs/G4-replay-shows-another-version.md); [many directories](bugs/G4-replay-after-many-directories.md) |
| | `versions` come only with an append's first answer | Not weaker | They spare a load. The outcome and the snapshot id are the receipt's |
| N4 | Under another or a re-created principal, the same key is new | Listed | "A change without a snapshot is applied again". The guards stop a second snapshot or file |
| N5 | A key can be replayed until it is nearly 48 hours old | Not weaker | The 24 hours run from the decision. Counted from minting, a retry a minute after a late decision would be refused |
| | Keys must be UUIDv7 | No fix | Once its record is erased, only a time in the key tells an expired key from a new one |
| | An operator's requests ignore keys | Not weaker | They commit to no table, and HAProxy's configuration never resends them |
| N6 | All clocks are ahead at a start, and keys expire early | Listed | "If every voter's clock is ahead at a start" |
| | A majority of the clocks leaps ahead and stays there | No fix | The nodes read the same as when the machines were suspended for that long, and then the keys have expired |
| | One slow clock in a bare majority refuses fresh keys | Listed | "Changes get 503 while a clock is over 5 minutes behind" |
| N7 | Trino and stock PyIceberg fail a statement that committed | Listed | "Stock PyIceberg and Trino fail a statement that committed" |
| | A keyless create or drop is told 409 or 404 of its own success | Listed | "A create or drop that is resent without a key" |
| N8 | `operations().commit` took a new key at each call | Fixed | [It keeps its key](bugs/C5-committing-again.md) |
| | An old Flink commit whose files are live landed again | Fixed | [Its files are looked for](bugs/G8-the-guards-forget.md) |
| | The same once compacted, or an encrypted one | Listed | "A rerun without its key lands twice" |
| | A rerun with no key and no named run adds a file that landed over a day ago | Not listed | The file's note lasts a day. The README names the test's class, but not this case: `ForgottenGuardsTest.aLiveFileThatLandedOverADayAgo` |
| | An empty Flink commit is no run; a run lands on a branch that lacks it | Not weaker | Neither puts a row in a branch twice |
| N9 | Two stock upserts were both rebased | Fixed | [The property covers only what is known to be blind](bugs/G5-stock-upserts-rebased.md) |
| | A rebased commit's base is not the head; a list's numbers are put right | Not weaker | The brief asks for rebase. It takes the writer's or the owner's consent, and gives the rows of Iceberg's own retry |
| N10 | Registering looked for no data file | Fixed | [It looks for every live one](bugs/D7-large-tables-are-sampled.md) |
| | Register and undrop look only at the refs' heads | Listed | "A register, an undrop or a restore can bring back a table whose older snapshots name deleted files" |
| | An encrypted list's manifests and files are not looked for | No fix | The catalog holds no keys, so it cannot learn their names |
| | A file is deleted by someone else after its commit | No fix | Engines write to storage directly. Any check is over before the reader opens the file |
| | `check-data-files=false` | Not weaker | The check is on unless the operator turns it off |
| N11 | Stock Java's expiry in a failed transaction breaks the table | Listed | "Stock Java's expiry inside a transaction" |
| | DuckDB deletes a landed commit's files after a lost reply | Listed | "DuckDB deletes a landed commit's files". It does so without asking the catalog |
| | The catalog deleted a backup's files | Fixed | [A backup holds deletions back](bugs/O2-restore-loses-files.md), and [a table that lost its list gets 422](bugs/O2-restored-table-lacks-its-files.md) |
| | A restored table's older snapshots and other refs can name deleted files | Listed | "A restore looks only at the current snapshot" |
| N12 | DuckDB 1.5 can miss commits through the metadata log | Listed | "The metadata log starts again after a version that has no file" |
| | After a repeated run, PyIceberg's table went back to an old version | Fixed | [It shows the table at the repeat](bugs/G4-replay-shows-another-version.md) |
| | A node without a majority goes by old rules | Listed | "A cut-off node shows its monitoring to a revoked principal". It serves no table |
| N13 | A strict writer that needs over a second starved | Fixed | [It keeps its turns](bugs/H8-slow-writer-starves.md) |
| | Stock Java's tags and schema changes starve | Listed | "Stock Java's tags, and schema changes in a transaction" |
| | Strict writers, row deltas and strict transactions give up when a table's line is over 4 s long | Listed | "Strict writers that would wait over 4 s for their turn" |
| | Rebase is opt-in for stock clients | No fix | Their upsert that matched no row is the same request as a blind append, and rebasing it doubles a key |
| | Threads of one stock catalog share a place in line | No fix | They send the same identity over shared connections |
| N14 | Without a retention, stock clients get 413 after ten hours | Listed | "Without a retention, a table at 60 commits a second" |
| | Near capacity, requests give up | Listed | "Three 8-core nodes do not carry the peak"; "A cluster on too few cores" |
| | Multi-table commits do not spread over nodes | Not weaker | The brief gives them no rate |
| N15 | Recovery from a failover at the peak is slow, and commits give up on slow machines | Listed | "Three 8-core nodes do not carry the peak through a node's death". The outside checks at the peak still predate release 0.1.0 |
| N16 | A day's keys raise our client's append p99 by 20%, against an aim of 10% | Not weaker | The aim is the design's. The brief asks for cheap look-ups and safe expiry, and [both were measured](figures-from-the-manual.md#keys-at-scale), the second while files were dropped |
| N17 | A node copied checkpoints for ever | Fixed | [The log is held for the copy](bugs/KC1-copying-for-ever.md) |
| | One disk is lost while another voter of three is unreachable | No fix | Two of three have failed. The absent voter may hold the only copy of an acknowledged commit |
| | New with N1's fix: nothing commits while storage is down | Not weaker | The brief promises no service without storage, and the README has it under its limits. It is [the price of noticing a rollback](bugs/L2-rollback-of-a-majority.md) |
