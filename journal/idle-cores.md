# Refusing beside idle cores

**Problem.** After a kill at the peak, two 8-core survivors refused 3,400 requests a second each, and each had 1.3 cores idle. Nobody knew which of the scheduler's bounds held the line.

## What held it

`waybill_held_seconds_total` now says. These are three secured 8-core nodes on separate machines, in one run, for 26 s after the leader was frozen. A third of each machine's CPU goes to its network's tunnels.

| | Calm | Two survivors |
| --- | --- | --- |
| Held by the loops' round, % of the time | 0 to 1 | 54; 58 |
| Held by runnable threads | 1 to 2 | 47; 39 |
| Held by slow start, an allowance or a gate | 0 | 2 at most |
| The busiest loop: running; waiting for a core, in cores | 0.45; 0.16 | 0.33; 0.46 |
| Each of the busiest carriers | 0.1 to 0.3; a third of that | 0.2; 0.5 |
| Idle cores | 2.9 to 3.4 | 1.3; 1.6 |

Commits' threads wake in waves, after each mark. The carriers were runnable for 70% of the time, and we infer that they slept together for the rest. Loads should fill those gaps, and the bound on loops kept them out.

That bound lets reads give the loops 2 ms of work for each core, and gives the room back once the loops have looked at their connections again. It had two faults:

- **It waited for the slowest of all loops,** even for those that had no connection. On a busy machine one of eight is nearly always waiting for a core.
- **It asked one question at a time,** so the room came back in one piece after each such wait.

## What changed

1. **Each loop gives back its own part** (`Room`). A request is counted on the loop that received it, which for a forwarded one is a loop of the log's network. Loops that were given nothing are not woken.
2. **Packing closes fewer connections** (`LoopPacking`). Survivors accepted 450 to 520 connections a second, against 22 when calm. That crowd spreads the loops as fast as packing gathers them, so it now gathers only while clients open at most 40 a second.
   And a full loop sheds a tenth of the connections that it served. It used to shed a tenth of all, idle ones too, which with large pools was every one that it served.
3. **`Carriers` alone sets their number.** Batching and the watchdog ask it. This is no speed-up.
4. **A test can turn off** pauses, few carriers or packing, through `Seams`.
5. **The lines are looked at again once chosen requests have started** (`Scheduler`). Until then each counts as a thread, though a load takes none. So a node with few events started eight loads a core in each tick of a millisecond.

No constant and no controller was added.

## What it gained

**Loads alone, with only the first change.** One secured node had five cores, of which other processes took about one. `wrk` kept 1,000 loads of 30 small tables under way, and another principal sent about 150 a second.
The builds ran in turn, on cores of a shared machine that nothing else used.

| Blobs | Loads a second: before; after | Idle cores | The other principal's p99, ms |
| --- | --- | --- | --- |
| Fast | 54,857; 88,347 | 1.52; 0.61 | 11; 16 |
| Fast | 56,383; 80,718 | 1.41; 0.59 | 10; 17 |
| Fast | 49,336; 61,329 | 1.43; 0.89 | 12; 20 |
| Slow, so with longer pauses | 32,760; 58,531 | 2.29; 1.38 | 24; 27 |

**The price** is the last column: fuller loops make a bystander's load 3 to 8 ms slower in a flood.
A node with one core has one loop, and gained next to nothing. Side by side it served 9,034, 9,955 and 7,423 loads a second before, and 9,215, 10,108 and 7,906 after. The bystander's p99 was 21, 21 and 27 ms, and then 18, 22 and 38.

**The peak's mix, with the first four** (`3e76486c` and `5738773c`, in turn, on an otherwise idle machine with 32 AMD EPYC cores). One secured node had eight cores, of which other processes took about a third. Blobs were slow.
It was offered 1,500 commits a second, and then 4,200 in a closed loop. That kept its lines waiting all the time, but it refused nothing and few connections were opened, so this shows the first change and hardly the second.
*Host* is the seconds for which the machine's CPUs waited for their host. The promises were not checked.

| Build | Host | Calm: CPU for a commit; append; load, mean ms | Full: commits a second | Idle, % | Held by loops, % | Append; load, mean ms |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 235 | 2.05; 156; 10.9 | 2,025 | 10 | 72 | 265; 169 |
| After | 10 | 1.78; 133; 8.6 | 2,506 | 5 | 62 | 267; 105 |
| Before | 2 | 1.79; 126; 8.6 | 2,679 | 4 | 69 | 231; 116 |
| After | 1 | 1.70; 124; 8.1 | 2,854 | 2 | 53 | 267; 82 |
| Before | 2 | 1.72; 126; 8.0 | 2,669 | 4 | 70 | 230; 115 |
| After | 2 | 1.74; 124; 8.4 | 2,808 | 2 | 55 | 250; 90 |

On a quiet host that is 5 to 7% more commits, and the calm node is as it was. The first pair compares hosts and not builds. On the full node a load waits 25 to 35 ms less, and an append 20 to 35 ms more.

**The fifth change,** on two nodes with one core each, side by side on a shared machine.

| Load | Without | With |
| --- | --- | --- |
| Loads alone, a second; % of the time held by threads | 7,900; 31 | 8,743; 1 |
| The same, with one principal | 8,762; 53 | 9,919; 1 |
| Two more pairs. **Void:** other work had filled these cores | 7,250 and 6,929 | 6,916 and 6,482 |
| The peak's mix at 550 commits a second: those that landed in the last 20 s of 30, in three pairs | 612; 571; 525 | 574; 590; 629 |

So it gains a tenth for loads alone, in two pairs. In the mix the generator's cores were nearly full, and no difference shows.

**On separate machines** there is no run of these changes alone. `325a342c` has the first four among many others, and its machines were quieter. Its two survivors carried the peak and refused nothing.
The loops held their lines for 3% of the time, and threads for 21 and 24%. In the first 5 s after the kill those were 18 to 20% and 69%, with 0.6 to 0.8 cores idle.

## Tried, and not kept

One node on three cores at 1,100 to 1,200 commits a second, with throwaway switches and one window of 10 s for each. So only large differences mean anything.

| Option | Result |
| --- | --- |
| No packing | Loops took 0.39 to 0.46 ms for a commit where they had taken 0.32 to 0.36, which is about 5% of the node. So packing stays |
| No bound on loops | It held nothing, and the bound on threads held more. But a flood of reads would then make every round as long as it liked |
| Four times as many runnable threads | The line was held by the loops instead, and no more landed |
| All carriers at all times | Threads held the line 7% of the time and not 8 to 11%. A hold that lasts brings all carriers back anyway |
| No pauses | A commit took 1.67 ms and not 1.5 in one run, and the same in another. The log's stage was 6 to 11 ms shorter |

On separate machines, one survivor also went through six settings in turn, for 5 s each. Its load and its storage varied more than the settings did, so only this can be said.
Whenever threads held its line for over four fifths of a second, 0.4 to 1.1 cores were idle, with one exception of 1.6. That was so with four times the room on loops, with four times the runnable threads, with four carriers at most, and with pauses of 0 and 8 ms. None was kept.

**Wrong guesses.** That packing had left one loop hot: no loop ran for over a third of the time. That too few carriers were the cause: survivors had six to eight. That the scheduler's serial section was: it is 5% of a survivor, and nobody waits for it.
And that one machine would show the idle cores under the peak's mix. It shows 2 to 10%, where separate machines showed 16.

## Left

- The room is counted in estimates, of 60 µs for a read and 4 ns for each byte of its reply. A node that pauses for 4 ms gets it back about that often, so reads that are cheaper than that estimate still leave cores idle, as in the last row of the first series.
  That takes some 10,000 loads a second on each core, and a node with one core is then 38% idle. A room that grew with the pause would lengthen the rounds of small, slow nodes in a flood, so we did not build it.
- A full node on separate machines still has over half a core idle. Collections stopped survivors for 4% of the time, which may be a part. The rest is not explained.
- A sweep walks every waiting request each 20 ms, which is 1.6% of a survivor.
