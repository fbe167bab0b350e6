# Impatient clients kept the cluster down

- **Found by** the tester `stress`, a model, after the workload `impatient.json` had shown it.
- **Showed:** 30 s after a burst, clients with a timeout of 500 ms landed 0 or 1 commits a second, against 5 to 14 before it.
- **Cause:** requests waited in order for up to 2 s, so each was served after its caller had sent it again. The limit of 64 threads that wait for a
  core also took no account of how few cores there were.
- **Fix:** a request leaves the line when its caller hangs up. Dropping alone would leave every wait just under the timeout, so while callers leave
  the newest goes first. At most eight threads a core are runnable.
- **That was not enough.** The script still gave 0. The event loop was seconds behind, so it forwarded requests before it saw their connections
  close, and reconnecting clients took the core before any owner's line was reached. A late loop now looks at its connections again before it
  serves (`LoopLag`), and a node whose clients mostly hang up answers 429 at once past a limit (`Throttle`). The limit alone gave 0 too. With
  both, the cluster recovered only once the compiler was held back: three JVMs' 22 compiler threads left each loop 2% of the core. A local
  cluster now sizes them by each node's share of the cores, like its other threads.
- **Test:** `CpuAdmissionTest`, `HangUpTest`, `ThrottleTest`.
- **Cost:** while some callers give up, a patient one may get a 429 where it would have been served in order. A local cluster warms up more slowly.
- **Still open:** the script held in one of two runs, on a machine with a load of about 150. It puts three nodes on one core. In the other run, 700
  clients that reconnect twice a second still held the cluster at 2 commits a second, against 10 before the burst.
  At `782a308` it held in three runs of three, with 403 to 512 clients, and was back at its usual rate within 35 s.
  `ThrottleTest.aNodeThatCanAnswerOnlyThreeInTimeTakesOnFewEnough`, expected to fail, shows one way to stay down. It is not known to be that run's.
