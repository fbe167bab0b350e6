# A revocation just before a takeover was lost

- **Found by:** the tester `t5-operator`, a model, on real nodes.
- **Showed:** a principal was removed on the old cluster while the restored one ran. After the takeover it was still an admin.
- **Cause:** the notices were read once for each restore.
- **Fix:** they are read again once the takeover is recorded. The row that says so has the form that d2cc0ff wrote, so an upgrade after a takeover repeats nothing.
- **Test:** `RevocationsTest.alsoThoseOfAnOldClusterThatRanUntilTheTakeover`, which failed without the fix.
- **Cost:** requests wait for that reading. Before a takeover, nodes of d2cc0ff and upgraded ones would each undo the other's row, and read the notices again and again.
