# BR84: no full run has checked a secured, managed cluster at the peak

**Open,** rank 2.

**Found by** a model, reviewing the tests, journal and manual of 60f72f1d.

**How it showed.** [One such run](../peak-through-a-death.md) reported 7,278 broken promises. The generator was then changed to ignore the window's placeholder, and the run was repeated only at 0.015 of the peak.
A model's own checker later found nothing wrong in 204,512 commits of that set-up, but at 4 to 7% of the peak.

**Cause.** The reports that were examined came from the generator. A real fault among the others would not have been seen.

**Fix of the check.** It took every snapshot behind a window for expired. It now reads the whole history through Waybill's client, and requires the window to show its newest part.
A window no longer excuses a refusal of that client.

**Runs.** Three nodes with TLS, authentication and the archive shared a quiet 32-core machine with the generator. Tables were managed, with a window of 10. Each run had 0.3 of the peak with slow blobs for 35 s,
and the first node was killed for 5 s. The builds took turns.

| Build | Commits timed in each | Broken promises | Retrying workers that gave up | Commit p50, ms | p99 | Elections |
| --- | --- | --- | --- | --- | --- | --- |
| 0e4cfe57 | About 36,100 | 0, 0, 0 | 0, 0, 0 | 260, 248, 247 | 894, 815, 796 | 0, 0, 0 |
| bb33c1df | The same | 0, 0, 0 | 0, 0, 0 | 258, 250, 255 | 894, 829, 1,030 | 1, 0, 1 |

Every refusal had a rival change as its cause. The clients with Iceberg's default retries had no proxy and knew only the killed node, so about 140 of their operations failed in each run.

**Left.** The whole peak, which needs several machines, and vended keys. The retention was the default, so the catalog expired nothing.

**Test.** `BenchTest.noticesASnapshotThatIsLostBehindTheWindowOfAManagedTable`, which fails with the earlier check.
