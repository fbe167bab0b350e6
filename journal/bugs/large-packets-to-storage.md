# A node that lost its large packets to storage kept its tables

- **Found by** a tester of the replicated core, a model.
- **Showed:** 2 of 12 tables took no append in 60 s, while every node said that it was ready.
- **Cause:** the probe of storage had one byte, which a path with a wrong MTU carries.
- **Fix:** every eighth probe writes and reads 10 kB, and so does each one after a failure. The rule for giving tables up is unchanged, and needs another node whose probes succeed.
- **Rejected:** counting the failures of real requests, which overload causes too. And making every probe large, which leaves about 860 MB a day for each node in a bucket that keeps versions.
- **Test:** `StorageProbeTest.smallRequestsDoNotHideThatLargeOnesFail`, which failed first.
- **Cost:** about 110 MB a day written and read by each node, by calculation, with no more requests. This fault takes up to 8 s longer to notice than a whole cut.
