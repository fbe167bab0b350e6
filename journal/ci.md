# All tests from one queue

## The problem

`.ci/run` took 44 minutes on 32 mostly idle cores. Maven ran one module's tests after another's, with four forks at most.
Python followed, and then a second clean build for the planted bugs. Those were searched for in up to twelve random runs each,
which could still miss.

## Options

| Option | Verdict |
| --- | --- |
| `mvn --threads` with more forks | Not tried. A module's tests still wait for those of the modules below it, and `harness` is above them all |
| One module that gives Surefire every test jar (`dependenciesToScan`) | Not tried. It is the least code, but all tests would share one class path and one set of JVM options, and Python and the lint would stay outside |
| GNU parallel | Not tried. It has a job log and timeouts, but is one more thing to install, and reports would still need summing |
| `xargs -P`, `timeout` and JUnit's console launcher, with a JVM for each class | Chosen. Maven writes each module's class path, so a test sees what it sees under Surefire. A crash or a hang has a name |

## Measurements

"Quiet" is a new 32-core AMD EPYC machine with 128 GiB and nothing else on it. Its checkout had no history, so the upgrade tests
were skipped. They add about 8 minutes of CPU, and one of them waits for five minutes. "Busy" is 32 cores shared with eight other
builds and their tests, with the upgrade tests. Each row is one run, and main changed between them.

| Run | Jobs at once | Until the queue starts | In all | CPU | Failures |
| --- | --- | --- | --- | --- | --- |
| Quiet, with nothing downloaded | 24 | 153 s | 10:08 | 191 min | A simulation seed met a real timer in `RestoredTables`, which has since gone |
| Quiet, after that | 24 | 32 s | 7:26 | 182 min | `RunbookTest` |
| Busy, load 60 to 120 | 16 | 40 s | 13:46 | 178 min | `InstallTest` |
| Busy, load 150 to 270 | 16 | 31 s | 17:05 | 178 min | None |
| Busy, load about 160 | 16 | 42 s | 17:45 | 165 min | `RunbookTest`, and two classes that a commit had just broken |
| Fresh clone, load up to 400 | 24 | 34 s | 21:38 | Not taken | Seven classes: two timeouts, three races with slow nodes, and two that a commit had just broken |
| Fresh clone, load up to 190 | 16 | 33 s | 13:18 | Not taken | One job's wrapper got SIGKILL, though its tests passed. Probably outside scripts that ran beside it killed a process id that had been reused |
| Fresh clone, beside `demo` and `faults` | 16 | Not taken | 9:58 | Not taken | None |

The quiet runs used at most 41 GiB. The busy rows' CPU leaves out detached clusters.

Each job but the engines' and the upgrades also ran on two cores of its own on the quiet machine. All 2,831 tests passed, in 4,392 s
together, which is about what `./waybill test` takes on two cores. Memory was not limited in that run.

| Step | Measured |
| --- | --- |
| The lint out of the build | With it, the chain of modules up to `harness` took about 105 s. Without it the whole build takes 31 to 42 s. The lint is now a job that compiles into `target/lint`, in 146 s on two cores |
| Earlier releases, Python and MinIO beside the build | Within those 31 to 42 s, once their packages are in the caches |
| A new machine | Maven 3.8 fetches Trino's POMs one by one, which took 204 s once. That is most of the first row's start |
| Only C1 in the tests' JVMs | CPU seconds went from 85 to 71 (`BusyTablesTest`), 53 to 33 (`RebaseEquivalenceTest`), 49 to 23 (the catalog's `RerunsTest`), 98 to 69 (the client's) and 16 to 12 (`ModelTest`). It does not show in the totals, since the suite grew meanwhile. A race that needs C2 shows only under Maven or in benchmarks |
| Splitting the engines' classes | `SparkTest` took 576 s and `AllEnginesTest` 517 s when busy. Their parts took at most 336 and 275 s on the saturated quiet machine |
| Jobs at once | I guessed that most jobs wait, and ran 24. The CPU was saturated, and `SeededJobsTest` took 265 s against 184 s on two cores of its own. It is now one job for two cores |

Other classes of over a minute stay whole. The run is bound by its CPU, about six minutes of 32 cores, and by
`FirstReleaseUpgradeTest`'s wait. Each split would add a JVM and a cluster to that CPU.

**No test was dropped.** JUnit's scan of every module finds the queue's classes, and besides them only two benchmarks, which Surefire
passed by too. The first run of the queue, before any test was changed, reported 2,794 tests, and the second 2,871.
Surefire's own count was not taken again.

## Planted bugs

Each bug now has a class in which one client takes the steps that expose it, through the fault run's recorder and checker. All five
passed 20 times in 20 on two cores, at loads of up to 270. They no longer show that the random load meets each bug: `-Dplanted` does.

- A crash "before the reply" could be met by any proposal, so `KEY_APART` has a crash point of its own between its two entries.
- I first expected a node with stale reads to answer any load once it was cut off. It answered 503 for three minutes, in two
  different scripts. Loading the table once before the cut cured that: the first load of a version records its metadata file, through the log.

## What overlap exposed

- **`InstallTest`:** the CLI said that it could not connect to a proxy that was listening. Its three seconds include the TLS handshake
  of a new JVM, which is the likely cause. It now has ten, and the failure has not recurred.
- **`RunbookTest`** asked for `cluster status` once, where the runbook says to wait for it. It now waits.
- **`RunbookTest`** also met the [open bug](bugs/runbook-test-transaction-gave-up.md) of lost turns, in two of five whole runs. It is
  unchanged in that, and runs alone at the end (`testing/alone`). That avoided the bug, which has since been [fixed](turns-that-help.md#when-a-table-moves).

  A new node's first turns were 150 ms, so each move cost a slow writer two attempts: one without a turn, and one that overran.
  They now start at 1 s, and shrink as turns are timed. Four pairs of runs, each pair on two cores at a load of about 400:

  | First turn | Commits retried once | Twice | Three times | Four times | Runs in which a commit gave up | Runs that failed |
  | --- | --- | --- | --- | --- | --- | --- |
  | 150 ms | 682 | 199 | 37 | 16 | 2 of 4 | 3 of 4 |
  | 1 s | 675 | 145 | 22 | 6 | 1 of 4 | 1 of 4 |

  That softens the bug and no more. The cost is that a new node's first lapsed turns stall a table for longer, within the same
  bound of three seconds. It was not benchmarked. In three of these eight runs the leadership also left `n4` again before the test looked.

A run at a load of about 400, part of which was the experiment above, showed three more:

- **The upgrade tests** read a restored table once, and got the 503 that says its files are still being searched for. They now wait for
  that search, and then require the same answers.
- **`DifferentialTest`:** Waybill's client dropped a request because its node answered a probe late. That was a mishap which the seed had
  not chosen and the reference did not get. The test's transport now ignores that signal.
- **`SeededJobsTest` and `OlderIcebergTest`** ran into their limit of 300 s for a test. A seed takes 61 s on two free cores, and forty
  samples of its stack showed no one cause. The limit stays, so these two need about a fifth of that speed. They passed at loads up to 270.

## Two cores, and starved ones

All 377 jobs of `./waybill test` at ed105c93 passed on two cores, one job at a time, in 8,011 s together. Other work shared those cores. One run
did the first 69 jobs, and a second took the queue from its end, on two other cores.

Several JVMs pinned to one core are a cheap stand-in for a load of 400. That explained [four timeouts in the ledger](bugs/ledger-tests-on-starved-cores.md),
and found two bugs. After their fixes, these all passed:

| Tests | JVMs at once | Cores | Runs |
| --- | --- | --- | --- |
| `ForgottenVoteTest`, `ShortRollbackTest` and `UnmarkedCommitTest` | 8 | 1 | 9, 6 and 6 |
| 52 classes of the ledger's `raft` package | 14 | 2 | 1 |
| Every class of `server`, and of `storage` | 7 | 1 | 1 |
| The console's and HAProxy's six classes, with their clusters and browsers | 4 | 2 | 2 |
| The thaw in `SlowNodeTest`, with its cluster | 3 | 2 | 21 |

The thaw test waited 25 s for the nodes to be warm. It now slows one until that gives up its tables, which only a node with warm peers does.
The sleeps that are left mostly set a fault's least length, which a slow machine cannot shorten. By reading, `HangUpTest` and `HaProxyTlsTest` could still
need luck, and so could the 27 waits that keep Awaitility's default of 10 s. None failed here, so they are unchanged.
