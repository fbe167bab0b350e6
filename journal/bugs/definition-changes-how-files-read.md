# A change of definition changed how live files read

- **Found by** models, with real Spark and Trino on 0.5.0. The name mapping's case was first only read in Iceberg's `MappingUtil.update`, and then shown in a test.
- **Showed:**
  - On format 3 a replace made a date a timestamp. After a late append or a rollback, a filter missed rows and a read of the column failed.
  - A replace erased an initial default, and a side branch read null where it had read `EUR`.
  - An expiry removed the last schema with a dropped key of live equality deletes, and no engine could read the table.
  - A column that was dropped or renamed, and whose name a new one took, gave its imported values to the new one.
- **Cause:** two classes compared types and nullability, by the table spec. A reader takes more than that from a definition, and does not know all of the spec's promotions.
- **Fix:** `ReadableBranches` replaces `BranchSchemas` and `RequiredValues`. For each branch it compares the definition with the one by which its files were read, which costs no request to storage.
  Each difference is a `Misreading`, and `LiveFiles` searches the files for it. So a default may still change over files that have the column, and a name may be used again if no imported file has it.
  `Promotions` lost its cases for dates. A register is judged as if each branch had moved to its head.
- **Test:** `UnchangedReadsTest`.

## Options

| Option | Verdict |
| --- | --- |
| Carry an initial default over into the replace's schema | Lets the replace land beside a side branch. But a client may only choose an earlier schema by its id, and its snapshots name the id that it computed, so the catalog would have to renumber both. Not built |
| Refuse every change of an initial default, as the spec words it | Bans Spark's `CREATE OR REPLACE` on any table that has one |
| Repair the mapping, so that the old name keeps the old id | Files that are imported afterwards would then lose that column silently. One name cannot serve both |
| Refuse every reuse of a mapped name without reading footers | A mapping stays for ever after one import, so no compaction would lift the ban |
| A property for engines that can read dates as timestamps | No engine here can, so nothing could test it |
| Let a key's column be dropped, and only keep its schema | Iceberg's Java library reads that table, but Trino 483 does not, and no SQL brings the column back. So the drop is refused. The schema is still kept for tables that have had such a drop, and a register lets them in |
| Refuse the clean-up in place of sparing the schema | A nightly expiry would fail until somebody compacts |

The mapping has a property, `waybill.remap.enabled`, because a wrong mapping can only be corrected by changing how live files read.

## Holes in the first fix

Its tester, a model, found two with real engines. A tag was taken to be free, since it has its own schema, but the mapping is the table's: after the advised rewrite and a rename, the tag read `1, null, B` for `1, A, B`.
And names were compared by case, while Trino folds them, so adding `A` after renaming `a` made the table unreadable there. Tags are now searched at a change of the mapping, and a name that is newly given in another case counts as moved.

## Cost

A plain append or load does nothing more. An upsert to a table that has ever dropped a column decodes its own delete manifests. A drop of a column reads each branch's delete manifests.
Moving a mapped name reads every live file's footer if none is at fault. None of that was timed.

## Left

Time travel to a snapshot without a ref is not protected. That would read all of history at one change, and ban the name until an expiry.
No earlier mapping is stored, so a rollback infers it from the schemas. It misses a mapping that was removed after the imported files were compacted away, and a name or default whose schemas a clean-up has removed.
A register sees only each head's schema, so it misses a change that later commits in the other catalog have covered.
