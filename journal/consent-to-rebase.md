# What an owner's consent to a rebase covers

The label `append` says only that a snapshot adds data files and does nothing else. A MERGE, an upsert and some overwrites have it too when they match no row.
If two of those pass each other, their rows are doubled. 60f72f1d let that happen twice: [by default](bugs/BR9-merge-rebased-as-insert.md), and
[under a setting that did not speak of overwrites](bugs/BR10-overwrites-under-no-merges.md).

## The rule

An append is rebased once everything else that it could be has been ruled out, by positive evidence in the request or by the owner's word.

| The summary shows | It may also be | It needs |
| --- | --- | --- |
| A sink's checkpoint, a Spark stream's epoch, or Trino's query id with statistics | Nothing | Nothing |
| `spark.app.id` or `trino_query_id` | A MERGE | `no-merges` |
| Anything else | A MERGE, an upsert or an overwrite | `no-merges` and `no-overwrites` |

## Options

| Option | Verdict |
| --- | --- |
| Keep taking a missing `spark.merge-into.*` for proof of an INSERT | Wrong. The two requests are equal byte for byte, so no finer test exists |
| Refuse the first try and rebase the retry | Not built. The retry has validated only up to its own load |
| Let Spark's and Trino's appends pass appends at snapshot isolation, where a MERGE may too | Sound, but not built: it is speed work |
| Let `no-merges` cover all of Iceberg's Java library (`iceberg-version` in the summary), as the finder suggested | Our first plan. But a Java program that overwrites a day by listing its files, and validates, also sends an `append` when it finds none. Only for Spark's and Trino's writers do we know every statement |
| Reword `no-merges` to include overwrites | No fix: those who set it went by its name and the manual |
| One new setting that implies `no-merges` | Then `no-merges.PRINCIPAL=false` needs a rule of its own against it |
| A second setting that adds to `no-merges` | Chosen. Each says one thing, and a 409 names those that are missing with their conditions |

The header `Waybill-Rebase: true` stands for both, since its sender speaks of that one request. Waybill's clients know which call was made, and need neither.
