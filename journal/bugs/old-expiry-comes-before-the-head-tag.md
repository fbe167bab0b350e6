# Iceberg before 1.10 deleted live files on a table without `waybill-head`

- **Found by** models, before 60f72f1d.
- **Showed:** a table's first old expiry ran in a transaction, or removed only refs while another overlapped it. With one ref, the library deleted live files behind a gap.
- **Cause:** only an expiry's commit set the tag, and a transaction deletes before it commits.
- **Fix:** loads and commits' replies show such a library the tag wherever one ref is unsafe: with a gap, a snapshot off main, another ref, no main, or format 3 (`HeadTag.shownIn`).
  Nothing is stored, so a register cannot forget it. Its assertion of that tag is passed over. Its removal of any ref but main and the tag now sets the tag.
- **Not taken:** showing it on every table. With two refs, the retry of a transaction that expires throws at the lists that its first try deleted, as with [the anchor](../the-anchor.md).
- **Cost:** that failure, in the tables that need the tag. Main stays whole there. A table without refs keeps its newest snapshot from such a library's expiry.
- **Left,** by reading: a replay that is served from an older version's file lacks the tag. The table has moved on by then, so a refresh brings it.
- **Test:** `HeadTagTest`, whose four expected failures pass. Three of them now load the table as the old library, since no other is shown the tag.
