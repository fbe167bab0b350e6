# A REPLACE without rows removed `waybill-head` for good

- **Found by** the tester `t4-last`, a model. Fixed by `stock`, a model.
- **Showed:** after such a replace, Iceberg 1.9.2's expiry in a transaction deleted live files in 2 of 4 tables.
- **Cause:** the tag goes with the table's last ref, and only a tag that exists was moved.
- **Fix:** a row of kind `H` remembers it, and the next commit that sets a ref brings it back (`HeadTag`). A node of d2cc0ff ignores the row, so its commits leave the tag out
  until an upgraded node moves a ref.
- **Test:** `HeadTagTest.theTagComesBackWithMain`, `aUserCanRemoveItOnceItHasComeBack`.
- **Cost:** one more row is looked up for each commit that moves a ref. A metadata file does not show the row, so a register of the table while it has no ref forgets the tag.
- **Rejected:** leaving the tag on the old head, where it would keep the replaced rows for as long as the table stays empty.
