# Virtual threads that deadlock while loading classes

The load generator once hung from cold, with every carrier thread blocked on a class loader's lock. Its defence had been to run
its first 300 operations on platform threads, which misses any class that is first used later. Nodes had none.

## The cause

We guessed class initialisers. The cause is simpler, and a program of ten lines shows it: 200 virtual threads on three carriers
load the same 300 classes, half with `ClassLoader.loadClass` and half with `Class.forName`. It hung in 2 of 8 runs on JDK 25.

In the dump, one thread had come through `loadClass`, with no native frame under it. It held the lock for a class's name, waited for
the jar's monitor, and gave up its carrier. Three that had come through `forName`, which is native, waited for that name's lock and
could not give up theirs. The JVM's own resolution of a class is native too.

## The fix, and its first version

Loading every class at the start would take thousands from the AWS SDK and Hadoop, and would miss initialisers. `CarrierWatchdog`
instead doubles the scheduler's parallelism while no virtual thread gets to start. Nodes and the generator both run it.

Its first version passed its test and did not work. With the deadlock built on purpose, and the watchdog running beforehand, the
scheduler reported a parallelism of 256 and still 8 threads. `ForkJoinPool` starts a thread only when a task finds its queue empty
or full, and the watchdog's own first probe was waiting in its queue. The test had started the watchdog after the deadlock. It now
fills that queue, and may go past 256.

| Waiters queued ahead of the lock's holder | Before | After |
| --- | --- | --- |
| 20, 100, 1,500 | Stuck | Freed |
| 5,000 | Not run | Not freed in 8 s, with 3,040 carriers |

That is the worst order, with all in one queue. We have not seen a node in this deadlock.

The watchdog's queue doubles each time that it is filled, so it later also probed from a new thread, whose queue is likely to be empty. The two are now one: a new thread probes until a carrier starts.
