# A test of takeovers failed on a busy machine

- **Found by** a model, in one run of `FilesAfterATakeoverTest` under heavy load.
- **Showed:** its set-up got 503, since the ledger's time was "not current".
- **Likely cause:** that is the right answer just after a node or its log has stood still for over 10 s, and the test's client does not resend. The first failure's log is gone, so this is inferred.
- **Fix:** the client of `SharedWarehouse` waits for a standstill to end.
- **Test:** none is kept. In a trial with three pauses of 17 s, the earlier client got that 503 twice, and the new one never.
