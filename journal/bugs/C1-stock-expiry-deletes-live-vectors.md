# Stock Java's expiry deleted a Puffin file with live deletion vectors

- **Found by** the testers `engines` and `clients`, models.
- **Showed:** on format 3, after one of a Puffin file's vectors was replaced, an expiry deleted the file. Scans of the other vectors' data files then failed.
- **Cause:** Iceberg's `IncrementalFileCleanup` deletes the location of each `DELETED` entry whose snapshot is gone, and never looks for live entries.
- **Fix:** from 1.10 on, `RemoveSnapshots` loads the table after its commit, and takes the safe `ReachableFileCleanup` if any snapshot is or was off main's
  chain of parents. So when that library's expiry would take such a file, the catalog keeps the oldest snapshot that removed a vector from it (`SharedPuffinFiles`).
  Either its child goes, and the chain is broken, or it is the newest to expire, and the only one at fault. Once it is off the chain, the next expiry removes it safely.
- **Test:** `SharedPuffinFilesTest`. Six of its cases failed before. Trino itself was not run on it.
- **Cost:** such an expiry returns normally and leaves one snapshot, and the schemas and specs that it would have removed. Spark's procedure, which is safe, sends the same request.
  The catalog reads the delete manifests of up to 33 snapshots first.
- **Left:** the library cleans up after every snapshot that went between its two loads, whoever removed it. So the file can still go if the catalog's expiry or
  Waybill's client overlaps it ([BR38](BR38-overtaken-expiry.md) narrows that), or if a second expiry starts and lands between its commit and its next load.
  Having the catalog's expiry keep a snapshot too would stop it from deleting its manifests, which it does only while nothing older stays.
  An expiry in a transaction deletes before it sends anything. Releases before 1.10 choose by the number of refs, so they [get a tag](C1-old-expiry-meets-a-gap.md) and no gap.
- **Rejected:**

| Way | Why not |
| --- | --- |
| Refuse the expiry, or land it and answer 5xx | The safe clean-ups send the same request, and would fail for as long as one vector in the file lives |
| Drop such `DELETED` entries when they are committed, or leave them out of the list's counts | The snapshot would no longer say what it removed |
| Move the live vectors to a new Puffin file | Retained snapshots' manifests name the old one, and cannot change |
