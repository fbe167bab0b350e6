# An outside check of managed tables

A model that wrote none of it ran a soak and two runs of races on real processes. Its own record was lost before it was committed, so this page is written from its summary.

## The soak

**Rows and retained snapshots were right. Latency was not flat, and storage was not bounded.**

One managed table took 57 mixed commits a second for 30 minutes, beside the compaction job and through eight kills. The machine's load average was 50 to 500.

| Check | Result |
| --- | --- |
| Commits | All 102,734 that were acknowledged landed once, and no refused one did |
| Rows | Equal to the model's in all 42 comparisons |
| Retained snapshots | None of 12,550 lacked a file |
| The nodes' CPU for a commit | Rose from 22 to 89 ms |
| Storage | Doubled, to 2 GB |
| Stock commits other than appends | 86 of 741 were acknowledged |

Two earlier runs were stopped for fixes. During this one Spark went from 8 to 32 cores and was restarted once more, and the nodes were rolled to a newer build.
So no whole soak has run on one build.

## The races

In 14,512 steps no needed file was lost, and no row doubled. They covered an upgrade from 6335daf, kills and pauses during deletions, and late deletions. Two restore drills passed.
That build took files for orphans after 20 s, but only about 40 were deleted.

## Mended

| Find | Commit |
| --- | --- |
| **The search for orphans deleted another catalog's live files** in a shared `write.data.path` | `f1f6056` |
| After conflicts the compaction job shrank to groups of seven files | `1e81797` |
| It mixed new files into every group | It now groups them by age |
| An overwrite by filter failed over unrelated position deletes | `077bd92` |
| Validated commits starved while they fetched manifests that their owner had just built | `077bd92` |

## Mended since

[A later soak](soak.md) passed with fixes for these.

- Compaction barely kept pace, and did not recover once it was behind. The table ended with 43,276 files.
- Each validated commit reread the manifests of every commit that removed files, which reached 200 ms of CPU.
- A former owner went on collecting beside the new one, and commits fell to 8 a second meanwhile.
- Writers' lists and manifests that nothing reaches waited seven days. Twenty minutes left 534 MB. Those of refused commits still wait.

## Open

- A restore could go back past `archive.retention`, where files are not held. It [is now refused](archive.md#going-back-past-the-retention).

**Not tried:** engines' own orphan clean-up and purge, vended keys, sinks, the ranking by health, and the time within which an erased row's file goes.
