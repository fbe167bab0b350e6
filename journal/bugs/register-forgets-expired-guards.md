# A register forgot the guards of expired snapshots

**Found by** a model that tested the core at 5982ddea. Release 60f72f1d has it too.

**How it showed.** An append was compacted, both snapshots expired, and the table was unregistered and registered. The append's
rerun then landed again, with its old snapshot id. The resend of a retained append was told that it had landed "with other files".

**Cause.** The day-long notes of snapshots, files and rewrites stayed under the old table's id. And a registered snapshot's source
was always the hash of its list, which an append does not send.

**Fix.** The new table notes the ids of its `Originals`, and of theirs. A snapshot id that one of them had gets *cannot tell*. The
file guard follows a branch's history past its hole into the original. A retained snapshot keeps its source.
Notes cannot be listed, so copying them was no option.

**Test.** `RegisteredGuardsTest`. Five of its seven cases fail without the fix. The others check that a copy still takes its own work.

**Cost.** One note for each register, and a few reads of it for each commit.

**Not covered.** The rerun of an expired snapshot gets 422, and not its first outcome. [Doomed files](register-forgets-doomed-files.md) and
[the witnesses of keyless appends](register-forgets-keyless-witnesses.md) have their own pages.
