# BR28: a walk through a serialized table's history ended early

**Found by** a model that tested 60f72f1d through the Java API. No engine is known to take this path.

**How it showed.** A table had a window and 520 snapshots. Once serialized, an incremental read from a time planned 1 file of 100, and `currentAncestorIds` gave 2.

**Cause.** The copy's stand-in for the head's parent was dated 1970 and had no parent, so it passed for the start of history.

**Fix.** The copy has [the window's placeholders](../placeholders-in-the-ancestry.md). A parent's takes its child's time, so a search for any earlier time throws.

**Test.** `PagedHistoryTest.aSearchByTimeInACopyForWorkersFails`.

**Still open.** `currentAncestorIds` gives the head and two placeholders. Iceberg builds the serialized table from the file alone, and that walk opens nothing, so no code of ours can throw in it.
A whole copy would fix it, but Spark makes one for each query, which would then fetch and write millions of snapshots. `aListOfAncestorsInACopyForWorkersIsWhole` is expected to fail.

**Cost.** One more entry in the copy.
