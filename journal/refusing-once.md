# Refusing an operation once

**Problem.** Under [a backlog](the-backlog.md), three nodes of 0.6.0 refused 7,000 requests a second, and each refusal cost more than a served load. Nearly half were repeats, and a third or more were of reads.
The median transaction took 21 s, and a third of the commits of clients that mostly read gave up.

**Now** a full node serves its reads, has new writers bear the shortage, and sends each away once. In the model nobody gives up in a shortage of 10 to 30%, and a node with a backlog lands 97% of its capacity where it landed 82%.
**Bursts of twice the capacity and more still miss 90%,** and a secured node cannot reach it.

## The limit

On a secured node a commit of the peak's mix takes 2.3 ms, with its loads and one read. A read takes 0.14 ms, and a refusal 0.18. So a read costs its 6% whether it is served or not, and each writer that is put off costs 8%.

| Offered | Reads take | One refusal of each writer that cannot start takes | Commits then land | If every writer is refused once |
| --- | --- | --- | --- | --- |
| 1.3 times | 8% | 3% | 95% | 87% |
| Twice | 12% | 9% | 84% | 77% |
| Three times | 18% | 18% | 68% | 62% |

The last column is a node that serves nothing but returns, as it must to keep times away short. Only a wait at the client is free, and Iceberg's client has no way to be asked for one in advance.

## The model

`ModelNode.secure` has those prices, a handshake of 1 ms, an accept queue and clients' pools of connections. `PeakMix` has the peak's clients. With the old rules it showed what the real nodes had:
about 75% of the calm pace in a shortage, as many refusals of reads as of writers, a median transaction of 19 s, and a backlog that stayed.

Each cell is one seed, and has the share of the full capacity that landed in the trouble, the operations that gave up, and the refusals in thousands. Each later row leaves out one part.

| | A tenth short for 30 s (73% is all) | 30% short (62%) | A survivor (67%), and its relief | Twice the capacity | The same with 500 ms timeouts |
| --- | --- | --- | --- | --- | --- |
| The old rules | 56%; 36; 61 | 44%; 2,053; 67 | 48%; 4,490; 76 | 61%; 21,483; 73 | **6%**; 69,541; 15 |
| **All parts** | 67%; 0; 3 | 54%; 0; 8 | 57%; 8; 18 | 71%; 6,854; 40 | 68%; 8,255; 49 |
| No pace | 64%; 0; 1 | **13%**; 5,250; 78 | **13%**; 9,194; 101 | **14%**; 23,794; 97 | **0%** |
| Returns do not go first | 66%; 0; 3 | 54%; **616**; 7 | 58%; **2,615**; 13 | 65%; 10,687; 45 | 73%; 9,690; 46 |
| They come at the node's whole pace | 63%; 0; **17** | 51%; 30; **27** | 56%; 381; 33 | 71%; 6,893; 40 | 55%; 9,955; 62 |
| Warm reads yield like others | 67%; 0; 3 | 49%; 63; 22 | 52%; 378; 41 | 60%; 16,595; 80 | **0%** |
| A reader's commit makes its next loads a writer's | 67%; 0; 6 | 51%; 8; 16 | 56%; 54; 34 | 64%; 25,410; 82 | 35%; 24,540; 85 |
| Transactions are not spared | 68%; 0; 4 | 55%; **6**; 9 | 59%; **30**; 18 | 72%; 6,841; 39 | 69%; 8,179; 47 |

The row without the pace overstates its gain, since the pace replaced the weights that had put begun operations first. With weights and no pace, the first three columns landed 61%, 46% and 52%.
The last column is near a cliff: once a loop is half a second behind, every timeout costs it a handshake. With an earlier bound on the loops, the old rules landed 45% there.

## What changed

- **Four lines** replace six. A return waits at the front of the line that refused it.
- **The pace.** A free moment let a whole line of cheap loads in, and their commits then came in a wave. `Pace` spaces them by how long begun operations wait. [An earlier one](scheduler.md#what-each-part-gains) was dropped because a model with cheap refusals did better without it.
- **Few return at a time.** Each return displaces a new request, so refusals a second are the shortage and the returns together.
- **A return lets first tries pass for 50 ms.** Without that, new commits had twice their usual p99 for as long as a backlog drained.
- **Reads yield only if that saves work.** A load that needs no thread and has a small reply saves none.
- **A client is a writer or a reader** by its balance of changes and loads. Before, each commit of a reader put its next four reads among the writers.
- **No second gate.** Two times away outlast a client's 30 s, and real nodes showed the ways to a second one. A hot table's next load took the pass or the appointment of an earlier one, and a transaction was sent away for each table.
  Reading the code showed two more: a busy client's 32 passes lasted a moment, and a forwarded load could be refused on both nodes.
- **Writers also wait for storage before they begin.** On separate machines, one machine of the blob service lost half of its cores. Commits then waited at their gate while loads passed freely.
  In the model, with storage 30% short for a minute, a pace at that gate cut refusals from 23,600 to 6,400, connections from 3,300 to 950, and those who gave up from 547 to none.

**The price.** A refused writer waits longer, up to 24 s. While transactions' clients are spared, the others bear it all: 30% short, the median append takes 12 s for 6.
A line that has a backlog serves it before new work, so new work is late for longer after a deep burst.

## Real nodes

Two single secured nodes of one core each ran side by side, with slow blobs and the peak's mix. The machine was shared, so a tenth is noise. Each got 90% of a closed loop's rate, more for 30 s, and 90% again for 45 s.
Each cell is the new rules, then the old. The first two builds lacked the last two items above, and the third the last.

| Offered | Commits a second in the shortage | Reads | Refusals | Backlog at its end | 45 s later | Gave up |
| --- | --- | --- | --- | --- | --- | --- |
| 1.5 times | 468; 458 | 760; 493 | 566; 1,245 | 8,501; 18,370 | 873; 2,985 | 249; 1,330 |
| 1.4 times | 509; 504 | 764; 557 | 576; 1,095 | 7,485; 13,753 | 997; 6,768 | 162; 593 |
| 1.5 times, and 30 s after | **538; 675** | 775; 687 | 462; 179 | 7,079; 5,646 | 3,439; 2,629, after 25 s | **56; 1** |

In the first two the gain is in reads that are served and in the backlog, and commits a second hardly moved. **The third was worse.** The old node there carried the load without a refusal for 25 s.
It then stalled, and refused about 700 a second for the rest of the run, while the new one refused from the start and had stopped by the end.

In those builds all lines were equal, and begun operations waited 0.15 s for each request, where they had waited 0.01. So a new operation's cost now counts eight times, which the model's tables above lack. It changes their shares by up to a point, and the last column's from 68% to 73%.
Two nodes side by side then took six bursts of 1.5 times for 15 s, and swapped that weight after each, on a machine with a load average of 50 to 100. With it they landed 465, 524, 542, 583, 563 and 478 commits a second, and beside it 447, 528, 432, 534, 591 and 431.
That is 6% more on average, and less in two of the six. The third pair was not repeated.

Three nodes of one core ran `testing/overload.py`'s `return` twice, with TLS. In the first the generator had too few cores for the capacity of 1,498, and 81,000 operations gave up, most of them its stock clients', before any refusal.
The second ran the nodes with the first compiler only, for a capacity of 706. **It failed:** 105 of 69,565 commits gave up, and the backlog was still there 70 s after the return. No load gave up, their p99 stayed under 0.4 s, and there were 0.25 refusals for each operation.
Two survivors landed 84 to 117% of their capacity. For 35 s after the return the three landed 61 to 84%, with all cores full. Neither run broke a promise.

Two more of its scenarios ran once each, without TLS, at a given capacity of 800 and with no run of the old rules beside them. Neither broke a promise.

| Scenario | Verdict | Figures |
| --- | --- | --- |
| Throttled storage | Pass | 75 to 92 commits a second landed, and the usual p99 was back 5 s after. No load gave up, but 10,497 of 32,743 commits did |
| Another principal's flood of commits | **Fail** | Everything landed. Loads' p99 was 0.28 s in the first 5 s, from 0.10, and then 0.15 or less |

## Tried and dropped

| Idea | Result in the model |
| --- | --- |
| A line stands once it holds one second of work, and not two | Fewer handshakes at a burst's start, but a pause of 0.6 s beside a flood cost 187 refusals |
| A book for each tenth of a second | No gain, and impatient clients gave up. Filling two seconds together smooths returns enough |
| Reads' waits also slow the pace, and a line that the loops hold back lets others pass | Writers starved while reads waited for the loops: 8% at three times the capacity |
| Warm reads ignore the loops' bound | 35% for 25% at three times the capacity, but three times as many gave up on a cold node |
| A warm read that has waited in full is served and not refused | The wait moved to the loop, where it is unseen, and clients timed out |
| Any append after a load counts as begun | With 5 s between the two, 6,800 gave up for 1,150. It was on main for a few minutes |
| Returns go first in the order of their first refusal | With a wait of 100 ms for first tries, 240 gave up in an impatient shortage. We infer that others starved behind a fresh head |
| The pace ends after a second without a wait | A line's stock then came all at once, again and again |
| Waybill's own clients bear a shortage, since they wait longest | Not built. It gives nothing to a workload of stock clients |

We guessed wrongly that returns first would be enough. It was not without the pace, in the model. Real nodes of one core had shown no waves under the old rules, since their loops held the line.

## Left

- **The first 5 to 10 s of a shortage** land about 400 commits a second on a node that then lands 700. Its loops take twice the time for each commit then, and we infer handshakes and code that is compiled for the first time.
- **Clients that mix many reads with few commits** have no cheap gate. With six reads for each commit and a fifth too much, the model's loop fills with refusals and handshakes and stays so, under the old rules too.
  With three it lands about a third of its capacity in the shortage, and recovers. Their gate would have to be the commit, with a book of its own.
- **Writers that take seconds between a load and a commit** still come in waves. With 2 s the model lands 80% in a backlog, from 67%.
- Of the bursts, floods and troubles of storage in `testing/overload.py`, only the two above have run on these rules. The model's cases for them pass unchanged.
- At three times the capacity the model lands 22 to 35%, which is no better than before.
- A stock client's loads of one table cannot be told apart. If its next operation comes just between two requests of an earlier one, it takes that one's pass. In the third pair, 43 of 2,400 such commits on hot tables were sent away twice, and gave up.
- An appointment is known to one node, so a request whose table has moved can be refused again.
