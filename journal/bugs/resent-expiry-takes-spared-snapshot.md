# A resent expiry removes the spared snapshot, and deletes a live file

- **Found by** the tester `v-files`, a model.
- **Showed:** after 260 overwrites, a file was deleted and added again. Stock Iceberg 1.10.1 expired the history, which left two snapshots, and a proxy turned the reply into
  503 with `Retry-After`. The library resent the request without a key, got 200 with one snapshot left, and deleted the live file. No node was made to send that 503 itself.
- **Cause,** by reading: past its limits, `LiveRemovals` spares the first remover, which need not be the harmful one. At the resend it is the only remover left, so it is cleared
  and goes. The sender then cleans up after every snapshot that it named. Shared Puffin files take the same path, which was not run.
- **Fix:** if a request names snapshots that are gone already, `SparedSnapshot` spares one that is off main's chain, without a search.
- **Tried first:** a 409 for every such request. [The library's retry throws](BR38-overtaken-expiry.md), so that is now the last resort.
- **Test:** `ReaddedFilesTest.aLargeExpiryThatIsResentWithoutAKeyKeepsIt`, an expected failure before.
