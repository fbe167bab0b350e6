# The launcher and local clusters

The demo, the benchmark, the fault harness, the tests and outside scripts all need real processes to start, kill and
freeze. They share one `LocalCluster`, so that what the tests run is what `up` runs.

## Knowing our own processes

`down` runs long after `up`, and scripts kill nodes behind our back. Three ways were considered:

| Way | Trouble |
| --- | --- |
| Saved pids | After a reboot they name strangers. |
| Saved pids and start times | Java derives a start time from the boot time, which moves when the clock is set. |
| A mark in the command line | A scan of the process table, and a command line that must stay under the 4 KB that Java reads. |

We chose the mark: `-Dwaybill.process=<data directory>` is the first argument, and the class path travels in the
environment. The pids in `cluster.json` are for scripts; nothing of ours reads them. A zombie has no command line, so a
container that reaps no orphans does not hang `down`.

A test's children must die with it, even by SIGKILL, which rules out a shutdown hook. Each child reads its standard
input and halts at the end of it. Detached nodes instead get their own session.

Tests claim a block of 100 ports below the ephemeral range by holding one of them open. Binding and releasing would let
a parallel test take the port of a node that is down on purpose.

Not foreseen: each killed node left RocksDB's 18 MB library in `/tmp`, 3 GB after the first tests. It is now
unpacked in the cluster's directory.

## When to build

File times change when a built checkout is copied, and the copy may have no Maven and no network. So the launcher
compares a checksum of the poms and main sources. It runs jars from `.waybill/lib`, which a build replaces and never
rewrites, because running nodes have them open. With every JDK and Maven hidden, installing both with `micromamba` and
building took 26 s; the Maven repository was already filled.

## JVM options

G1 with a 25 ms pause goal, since elections time out after a few hundred. This was chosen by reasoning: ZGC was not
measured. Short-lived clusters use the quick compiler alone. That, with the
engines writing for 18 s instead of 24, took the demo from about 205 to 142 CPU-seconds in user mode (two pinned cores,
one run each, on a busy machine). A class-data archive is the next thing to try.

## Settings as people save them

Of 24 variants of a node's file, 19 gave the same settings, 2 were refused with the cause, and 2 differed as they
should. A no-break space after the `=` stayed in the value, which would silently name another directory. It is trimmed
now.
