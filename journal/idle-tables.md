# Finishing with idle tables

## The problem

After 300,000 tables had been created, an idle cluster of 6335daf used up to 3.6 cores and 1,100 PUTs a second for minutes.
Every change lists its table for the janitor, which looks at it and then deletes that row. It did so with one command
for each table, four at a time.

The first guess was that it also wrote a metadata file for each. It does not: a sweep over 600 new tables makes no write to
the warehouse (`IdleTablesTest`). That leaves the log's own marks, for which each of those commands waited. This is inferred,
since the run on a cluster was not repeated.

## Options

| Option | Outcome |
| --- | --- |
| Do not list a new table | Helps only creation, and a registered table may need an expiry at once. Not built |
| Delete many rows without conditions | A commit in between would lose its metadata file and its expiry. Not built |
| Join the commands, with all their conditions | Chosen. 600 tables took 600 commands, and now take 3 |

One commit to any of the 256 tables makes the joined command stale. So those whose conditions no longer hold are left
out, and the rest go again in two halves: one such commit costs two more commands. The conditions quote each namespace's
properties, up to a megabyte, so a command is also halved until it quotes at most 256 KiB. Under a namespace that large, each table still has its own.

The janitor still reads each changed table once.
