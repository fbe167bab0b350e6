# What a backlog wastes

**Problem.** Two survivors with CPU for about 4,000 commits a second [landed 2,000 to 3,000 once they were behind](peak-through-a-death.md). The aim was 90% of capacity through any backlog.

**Now.** A node has an HTTP event loop for each core, where it had one for four. At its limit of connections it spreads `Retry-After` over 1 to 8 s, and still answers probes.
Probes no longer wait two extra rounds at a loop that is behind.

**Health checks are two to five times quicker in an overload. A gain in commits a second is not shown,** and the loops cost 3 to 6% more CPU. A hot table still stalls after a large burst.

## Method

Twelve cores of a busy 32-core virtual machine, with all data in memory. Each node had two cores, four carriers and a 4.6 GB heap, and the generator and the blob service had the rest.
So one loop had four carriers to compete with, as on an 8-core node. `/livez` was asked ten times a second, each time on a new connection.

**The host's speed varied by about 1.6 times within the hour,** which is more than any change gained. We saw that late, and had by then reported a gain of 17% that it can explain.
Each row and cell on this page is one run. Only those that say so were checked for broken promises: the others were ended before their check, to free the cores.

## Two survivors

One node was dead from the start. The others had the peak's mix at 0.25 with slow blobs, and 2,000 connections each. Their compilers ran on other cores. The higher rate lasted 30 s.
The third column is the carriers' CPU for a commit in that time, and shows the host's speed.

| In the order run | Offered/s | Carriers, ms | Landed/s | Gave up | Most new connections/s | Slowest `/livez`, ms |
| --- | --- | --- | --- | --- | --- | --- |
| Before (`ed105c93`), one loop | 1,600 | 1.50 | 1,226 | 883 | 2,743 | 663 |
| A bounded line, and closing near the limit (`b2ff91b8`), one loop | 1,600 | 1.59 | 1,135 | 482 | 2,958 | 762 |
| A bounded line (as in `aced435f`), four loops | 1,600 | 1.31 | 1,403 | 37 | 481 | 123 |
| **As shipped,** four loops | 1,600 | 1.22 | 1,435 | 3 | 1,045 | 130 |
| `7b9e25c6`, one loop | 1,600 | 1.14 | 1,596 | 0 | 187 | 112 |
| The same, four loops | 1,600 | 1.18 | 1,559 | 0 | 612 | 97 |
| The same, four loops | 2,000 | 0.96 | 1,977 | 0 | 368 | 76 |
| The same, one loop | 2,000 | 1.02 | 1,939 | 0 | 631 | 196 |

Both pairs were meant to be overloads, but the host had become quicker each time, so they ran just at capacity. In the fourth row the 5 s windows were 1,385 to 1,528, and the backlog was gone 10 s after the rate fell.
The p99 was 1.9 s for 5 s more, and then the usual 0.75. Even the first row stayed within 1,089 to 1,300. **So one machine did not reproduce the collapse,** whose rest may lie in what packets cost on separate machines.

What we did find:

- **Loops starve.** The kernel shares a busy machine by thread, and a loop got 0.3 of a core. The backlog then waited in the sockets: in the first row admission refused next to nothing, and `/metrics` went unanswered.
- **The limit of connections fed itself.** A refused client came back after a second on a new connection. That made two refusals and two connections for each commit, and chose its victims by chance.
- **Probes were refused at that limit too,** which a load balancer takes for a sick node.
- The collector's CPU rose from 0.13 to 0.22 ms a commit. Our client's probes of slow nodes were 5% of all requests. Both are left.
- On separate machines one survivor had about 5,500 open files beyond its clients', while its uploads took 350 ms for the usual 66. We take them for connections to storage. Admission does not see that queue.

| Option | Verdict |
| --- | --- |
| **A loop for each core** | Kept, for the probes. It adds 0.10 to 0.15 ms to a commit and its load, of 2.5 to 4. One for two cores was not tried |
| Near the limit, close each connection after its reply | Worse. Served clients reconnected in place of refused ones |
| Bound the line at a third of the connections | Half the new connections, no more commits, and more that gave up. Removed. It may pay where a handshake is dear |
| A lower priority for the carriers | Tried from outside, on one-core nodes: `/livez` fell from 1.2-2.1 s to 0.3-0.5, and no more landed. Threads inherit it, and other processes would gain on the node. Not built |
| A port of their own for probes | Not built. Every installation would have to open it |

**Wrong guess.** On one-core nodes the survivors gave up their tables in turn, and we nearly changed that rule. They had counted four cores before we pinned them, and so never thought themselves busy.

## The other overloads

Three such nodes at `95cc9bfd` or `7b9e25c6`, with their own compilers and 10,000 connections, at 0.1 of the peak: 400 commits a second. We did not measure capacity apart. The best 5 s had 2,203.

| Trouble | Result | Target |
| --- | --- | --- |
| A flood of 38,000 loads a second for 15 s, by `wrk` on 3,000 connections | Commit p99 773 to 913 ms, from 593 to 672. `/livez` 95 ms at most | Met |
| 4,000 commits a second for 30 s, which is twice capacity and not three times | 1,998 landed a second, then 800 to 1,500 while the backlog drained. 42,421 operations gave up. The p99 was still 15 s after 65 s. No election, and `/livez` 365 ms at most. The generator's cores were full | **Missed** |
| Timeouts of 500 ms, fast blobs, eight times the rate for 10 s. Checked: no broken promise | 1,667 to 2,029 a second for 15 s, then **171 to 466 for 20 s.** 4,483 gave up. No election, and `/livez` 705 ms at most | **Missed** |
| All nodes killed and started | Nothing for 13 s, the offered rate from 28 s, and the backlog about gone at 58 s. 1,607 gave up. `/livez` took up to 3.2 s, and under 0.5 s from 18 s on | **Missed** |
| Storage takes 300 writes and 300 reads a second, for 15 s | 56 commits a second. 2,879 gave up, nearly all on the workers' own requests to storage. No election, and the usual p99 from 5 s after its end | Recovers |

A second impatient run, with a profiler, stalled likewise, and had a `/livez` of 1.1 s. One at 0.15 was behind before its burst, probably from a cold generator, and 4,511 gave up. These cores cannot run 0.25.

### What stops them

- **Replays on a hot table.** In the impatient stall that table landed 9 to 26 commits a second, of 60, while its owner's cores were full. A replay of a standard commit reads its version's metadata file and searches it for
  deleted lists (`ExpiredLists`). That was 15% of the owner's CPU, in a profile that ended 5 s into a stall. Admission takes replays for cheap, so it serves them first and never refuses one, and the search goes on after its
  client has gone. We infer that each timeout breeds another. Dropping a replay whose client has gone, or remembering a file's verdict, is the next step. Neither is built.
- **A table's queue lies behind admission.** It can hold all of `limits.changes`, also for clients that have left. Each refusal there is compared with every commit in it (`InFlightCommits.anotherAdds`), which was a third of the CPU
  under the table's lock in a run on starved cores. After the long burst the hot table also stalled, at 9 commits a second for 10 s. We have no profile of that.
- **Refusals.** Returns are paced at 1,000 a second for each core, and these cores served about 650 requests, or under 200 when cold. A restarted cluster sent two refusals for each answer. Pacing by the node's own rate was not built.
- **The compiler,** after a restart: 14 to 38% of the CPU throughout, with commits at 25 ms each after 20 s. [No option cures that](cold-start.md#options-when-all-nodes-restart).
  This restart was slower than [an earlier one](admission-at-entry.md) on three-core nodes, and we did not run the old build beside it.

## Slow nodes

`waybill bench` with its own cluster, unpinned on the same twelve cores, at 0.1 of the peak with slow blobs. Each fault hit the leader for 13 s. Both runs were checked: no promise was broken, nobody who retries gave up,
and there were as many elections as faults. **The first is void,** since the host took 13% of the cores. In the second, HAProxy and the generator's balancer gave a check 500 ms, and not 2 s.

| Commit p99, ms | Before | First 3 s | Next 5 s | Worst later, the return included |
| --- | --- | --- | --- | --- |
| First run: slow storage | 606 | 1,859 | 697 | 810 |
| Slow disk | 730 | 1,027 | 799 | 738 |
| Stutter | 685 | 1,940 | 875 | 1,716 |
| Short of CPU | 889 | 7,598 | 4,612 | 4,033 |
| Killed | 4,057 | 2,869 | 1,875 | 1,645 |
| Second run: frozen | 616 | 1,655 | 795 | 771 |
| Short of CPU | 747 | 2,599 | 671 | 736 |
| Killed | 701 | 709 | 740 | 806 |
