# A test took an ended process for a running one

- **Found by** one whole run of the tests, which failed in `UpAndDownTest`.
- **Showed:** after `waybill down`, the id of the blob service, which is stopped last, still named a process.
- **Cause,** by reading: a detached process keeps its id until something reaps it, and a busy machine soon gives that id out again. We did not see which of the two it was.
- **Fix:** the test knows the cluster's processes by their command lines, and first shows that this finds all five while they run.
