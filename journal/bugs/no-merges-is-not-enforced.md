# Nothing enforced `no-merges`

- **Found by** a model, reading. A 409 suggests `waybill.rebase.no-merges=true`, and somebody sets it. Months later another job runs MERGEs there. Two that match no row look like INSERTs, both are rebased, and a key is doubled without a word.
- **Fix:** the commit that lands a MERGE also sets the broken property to `withdrawn` on its table. Health reports that as `merge-seen`. Setting the property again is the new consent.
- **Test:** `SeenMergesTest`. Four of its seven cases failed before. The other three hold what must not withdraw.

| Where to keep it | Verdict |
| --- | --- |
| A row or a field of the head | It needs format 4, and a read for each append. "Consents again" has no signal, since clients do not resend a property whose value stays |
| A note | It lapses after a day, and a weekly MERGE would be forgotten |
| `false`, with a second property as the marker | Two things to keep in step |
| **A third value of the property** | Nodes of 0.5.0 read it as false. It overrides an inherited value, survives a register, and shows in the table's history. Appends read nothing new |

**What counts as a MERGE.** Only Spark from 4.1 on labels one. Trino's MERGE and UPDATE send the same kind of summary. Taking every row delta with new rows for a MERGE would make a hot
table strict at its first UPDATE, which the setting allows. But an UPDATE adds as many rows as it deletes, so a row-level statement that leaves more rows has inserted some, and that is the kind of MERGE that doubles keys.
A delete file that dangled and is dropped in the same commit can tip that count, which errs towards strict.

**Whose MERGE counts.** Not that of a principal with `no-merges.NAME=false`, nor of a client that sends `Waybill-Rebase: false` or its own checks, as ours do. Their appends never rested on the setting.

**Left.** A job whose MERGEs only ever insert through Trino or an older Spark is never seen, and neither is an older Spark's copy-on-write MERGE, which looks like an overwrite. Nor is PyIceberg's upsert. Any writer can forge the label, and so make a table strict.
