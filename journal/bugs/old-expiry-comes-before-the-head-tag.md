# Iceberg before 1.10 deleted live files on a table without `waybill-head`

- **Found by** models, before 60f72f1d.
- **Showed:** a table's first old expiry ran in a transaction, or removed only refs while another overlapped it. With one ref, the library deleted live files behind a gap.
- **Cause:** only an expiry's commit set the tag, and a transaction chooses its files before it commits.
- **Fix:** loads and commits' replies show such a library the tag (`HeadTag.shownIn`).
  Nothing is stored, so a register cannot forget it. Its assertion of that tag is passed over. Its removal of any ref but main and the tag now sets the tag.
- **Wrong guess:** that a second ref would fail a transaction's retry, as [the anchor](../the-anchor.md) did, so at first an unbroken history went without the tag.
  On a real node the retry landed: before 1.10, a transaction deletes only after its commit. Now every table shows it, which also saves a file that was added again.
- **Cost:** such a library sees a tag that nobody set, and always takes its slower clean-up. A table without refs keeps its newest snapshot from that library's expiry.
- **Left,** by reading: a replay that is served from an older version's file lacks the tag. The table has moved on by then, so a refresh brings it.
- **Test:** `HeadTagTest`, whose four expected failures pass. Three of them now load the table as the old library, since no other is shown the tag.
  On a real node with Iceberg 1.9.2, five of seven transactions lost a live file before, and none after: behind a gap, with a rival, with an expiry of specs, and with a file added again.
