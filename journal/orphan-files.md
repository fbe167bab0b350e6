# Orphans: only what was written while the table was managed

## The problem

Engines cannot delete in a managed table, so every lost race and failed job leaves files. No row names them, and only a listing finds them. This is the one
deletion whose candidates were never the table's, so every mistake takes somebody else's data.

## The options

None was measured. They differ in what they would wrongly take.

| Rule | Wrongly takes |
| --- | --- |
| As Iceberg's procedure: every old file under the location that nothing reaches | Files that were there before the table; exports beside it; files of snapshots that expired yesterday, before the table was managed, which a backup still has; the files of commits that a restore lost |
| The same, unless the directory has another table's metadata file | The same. It also never cleans a migrated table, whose old metadata files are all another's |
| **Only files written since the table's enrolment and the last restore,** of Iceberg's kinds, in the data and metadata directories | A file that waits there for a commit for longer than the age |

The third needs no new argument for safety. Since its enrolment every snapshot that left the table has had a row, so an ordinary look with no due snapshot strikes out all that
any reader, backup or restore point needs. It also covers just the time in which engines were kept from cleaning up.

It runs only on S3. On a file system that ignores case, the partitions `p=A` and `p=a` share a directory, and a listing would show live files under names that no manifest has.

It lists nothing outside the table's location. At first it did, and [took the live files](outside-check-of-managed-tables.md) of another catalog's table with the same `write.data.path`.

## Another table inside the location

A table whose metadata lay elsewhere showed no sign, and lost its files. Eight cases in `OrphanFilesTest` failed, and two rules now keep them: a candidate lies only under
hashes and this table's partitions, and the commit of any known table format stops the search. The price is that orphans stay under the hashes of older Iceberg releases, and under a renamed partition field.

A file at just such a path as this table's writers use is still taken. These were weighed by reading:

| Way | Why not |
| --- | --- |
| Read each candidate's footer | It has a schema and no table's identity, and tables that share a directory often share a schema |
| Take only what a refused commit named | A job that dies sends no commit, and leaves the most |
| Search only if the owner asks | Engines cannot delete here, so by default storage would grow without bound. Iceberg's own procedure takes these files too |

## Paused sinks

| Rule | Why not |
| --- | --- |
| Read Flink's pending manifests | Rests on its file names and on checkpoint numbers that can start again, and does nothing for Kafka Connect |
| Keep all that was written since the oldest sink's last commit | Each restart of a Flink job is a new sink, so nothing would go after the first |
| Let a later job of the same operator stand for the earlier | Two jobs with one topology have the same operator id |
| **Keep for good what was written within the age of a Flink job's last commit; from then on for Kafka Connect** | Chosen. A job that restarts weekly keeps all of its table's orphans |

A sink that stops before its first commit has no row, and loses its pending files after the age. Its commit is then refused for the missing file, so the table stays whole.

## Cost

One listing of the table, once in each age. Foreign metadata sorts after the data, so the candidates are held until its end, and listed again if they are over 200,000. Every 200,000 old enough files, live ones too, take one look.
It has been run on listings in memory and not on a store, since a node cannot be made to wait a day.

## Off by default

The search first ran on every managed table, with an age of seven days. That [deleted other people's files](bugs/BR34-orphan-search-by-default.md), and no rule about names can
prevent it. It now runs only where an owner has set the age. A longer default age was no answer, since another catalog's live files reach any age.
