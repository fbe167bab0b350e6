# One scheduler

**Problem.** After [the accept queue](accept-queue.md), an overloaded node still held requests for 4 s, oldest first, against timeouts of 5 s. It admitted them singly, so a stock commit could be refused at any of its
three or four. It called refused clients back at 1,000 a second for each core, whatever it served. And it knew clients but not principals: one principal's listings raised the others' p99 from 18 ms to 3.2 s, with an election.

**Now.** `server/scheduler` replaces both lines, the tables' bounds and the semaphore of `limits.changes`. [limits.md](../docs/reference/limits.md#overload) has its rules.

**Every burst recovered, and with all the parts below no flood stopped another principal's commits. But no scenario of `testing/overload.py` has passed three times running, and most runs failed it.** A burst of twice the capacity mostly kept 87% or more
while it lasted, and fell below 90% in the backlog's tail. Two runs began far lower. Most floods kept the commits' usual p99 only after 5 to 10 s, and few kept the loads'. A restart of all nodes is no better. The machine was too busy for a finer verdict.

## The limit

A node that only served would land 100% of its capacity. At three times that, each second brings two more commits and two and a half more loads than it can serve, for each that it does, and each must be refused at least once.
We put a refusal at 3 to 10% of a commit with its load, the higher with an audit line and forwarding. So refusals alone take 15 to 45% of the node, and 90% is within reach only if loads
are put off and nobody is refused twice. That is why the design spends most on *when* clients come back.

## What each part gains

In the model of `SharingModelTest`, with one part left out at a time. Its core lands 600 commits a second beside as many loads. A burst lasts 30 s, and the figure is the least share of that in any 5 s while work waits.
The floods come from 3,000 clients that ignore `Retry-After`, and the figure is the others' append p99, from 60 ms.

| Without | Twice, 500 ms timeouts | Three times, 5 s | Flood of appends | Flood of 200 ms listings |
| --- | --- | --- | --- | --- |
| Nothing, in a build that also had a *pace* | 96% | 94% | 71 | 62 |
| The book: every `Retry-After` is 1 | **0%** | **0%** | 70 | 62 |
| Deadlines | **0%** | 94% | 71 | 62 |
| A line for begun operations | 88% | 84% | 71 | 61 |
| Lines that stand | 96% | 94% | 73 | 61 |
| The pace | **103%** | **103%** | 71 | 62 |
| Accounts: the flood has the others' principal | | | **26,087** | 61 |
| The allowance | | | 87 | 62 |
| The gate for costly requests | | | 71 | 68 |
| Rests in lengthy requests | | | 71 | 65 |
| Holding back a harmful backlog | | | 71 | 62 |

The pace slowed the start of operations whenever begun ones had waited 40 ms, since a load is cheap and its commit dear. The model did better without it, and real nodes no worse, so it is gone.

The model has no handshakes and no audit log, and its requests have no waves. So it shows nothing of what standing lines, the allowance and holding back are for. Real nodes did, below.

## Real nodes

`testing/overload.py`: three nodes with one core each, slow blobs and the peak's mix. **The other 22 cores of the machine were overloaded throughout,** with load averages of 70 to 240, and the same calm load took
46 to 99% of a node's core from one run to the next. **Each row is one run,** so only large differences mean anything. No run broke a promise.

Goodput is the share of the capacity in each 5 s while 2 s of work waited. It can pass 100%, since loads are put off. The builds changed between rows, and all but those that say otherwise had the pace.

| Scenario (capacity) | Goodput in the burst | After it, least | Usual p99 back; limit | Commits that gave up | Verdict |
| --- | --- | --- | --- | --- | --- |
| Twice (387), the first build | 90 to 129% | 73% | 50 s; 65 | 410 of 32,933 | Void |
| Impatient (387), the first build | 111 to 163% | 65% | 65 s; 65 | 1,017 of 32,933 | Fail |
| Impatient (463) | 87 to 120% | 69% | 60 s; 65 | 3,711 of 39,401 | Fail |
| Impatient, all three nodes on one core (96), no pace, and that core 98% busy when calm | 24 to 55% | 65% | 65 s; 65 | 2,088 of 8,262 | Fail |
| The same cluster next, with the pace | 90 to 137% | 118% | 50 s; 65 | 285 | Pass |
| And then without it | 91 to 202% | 131% | 45 s; 65 | 166 | Pass |
| Twice with TLS (380) | 95 to 177% | 84% | 50 s; 65 | 2,595 of 32,277 | Fail |
| Twice with TLS (651), as shipped | 99 to 144% | 23% | 60 s; 65 | 11,747 of 55,516 | Void |
| Twice with TLS (450), as shipped | 99 to 128% | 50% | 50 s; 65 | 5,909 of 38,275 | Fail |
| The same on 5d526e98, whose commits also cost more | 50 to 67% | 32% | Never | 14,201 of 38,275 | Void |
| Twice with TLS (450), as shipped, and three loops in each generator process | 70% for 10 s, then 127 to 171% | 114% | 60 s; 65 | 1,056 of 38,275 | Void |
| The leader is killed at 85%, with TLS (253) | | | 5 s; 15 | 0 | Pass |
| The leader is frozen for 30 s at 85% (267) | | | 5 s; 15, but 4.5 s in one window after its return | 0 | Fail |
| All restart (400) | 0 to 2% for 15 s, and 77% at best | | 50 s; 15 | 449 of 13,280 | Fail |
| Storage takes 368 writes a second for 60 s (460) | 30 to 41 a second | | 15 s after; 10 | 7,007 of 19,002 | Fail |

Bursts of 1.5 and three times, and storage that is five times slower, were not run.

- **The tail.** Late in a backlog one node, which has the hot tables, is full while the others are not. A full owner keeps its tables, and the script still asks for 90% of all three.
- **A restart** had a leader after 6 s, and served after 14. Its nodes then refused 400 requests a second each while they served 30, on cold code.
- **A node's return** filled one survivor for 10 s. We infer that the balancer caused that, since it stops sending requests to owners while any node has under half of its weight.
- **Throttled storage** refuses the workers' own writes too, and those failures were the ones that we saw. The nodes were two thirds busy, and did not collapse.
- **The capacity** was measured too low because the first ramp meets cold code, and a backlog ends it. One pair of ramps gave 108 and then 463. The script now takes the higher of two, but another pair gave 651 and 405 as the machine's load changed.

### The loss with TLS

In three bursts with TLS, the stock clients' loads fell to under 20 a second, on the old build too. In the run that we took apart, no commit of Waybill's own clients gave up. A node spent 17 to 26% of its core on TLS, and some handshakes
timed out waiting for the generator. All its stock clients shared one event loop in each process, on cores that were over 90% busy. So we guessed that the generator's loop falls behind, its requests time out, and each timeout costs both sides a handshake.

**One run bears that out.** With three loops in each generator process and the same nodes, handshakes fell from 14% of a node's core to 2.5%, loads went on at 200 to 600 a second, and 1,056 commits gave up where 5,909 had.
The generator now has those loops with TLS. This may also be the loss that [the accept queue](accept-queue.md) showed, whose runs had the same single loop, but we did not repeat those.
The first 10 s of that run landed only 70%. We suspect the connections that clients open while their requests wait out a line's first 2 s.

### Floods

Another principal's `wrk` on 3,000 connections, each of which asks again at once, for 30 s. The honest load is 40% of the capacity. Its usual p99 is 0.8 to 1.0 s for commits, and 0.12 to 0.2 s for loads.

| Flood | Build | Honest commits that landed | Commits' p99 by 5 s | Loads' p99 by 5 s |
| --- | --- | --- | --- | --- |
| Loads | Turns by cost only | All | 1.1, then 0.8 to 0.9 | 0.79, 0.57, then 0.17 to 0.19 |
| Commits | Turns by cost only | **A tenth** | 435 gave up | |
| Commits | With the allowance | All | 1.5, 1.3, then 0.8 to 1.0 | 2.6, 1.6, 1.0, then 0.3 to 0.4 |
| Replays | The same | All | 0.8 to 0.9 | 0.13 to 0.19. **Passes** |
| Creates | The same; again on a slower host | All; 70% | 0.9 to 4.4; 14 to 26 | 0.6 to 9.2; gave up |
| Creates | With holding back | All | 4.7, 2.5, then 1.0 to 1.6 | 1.2 to 4.5 |
| Listings of 20,000 | With the allowance and yields, twice | **A tenth, and less** | Full collections or 1.6 GB of heap, and elections | |
| Listings of 20,000 | With reserved memory, rests by real time and eight a core | All | 1.1, then 0.7 to 1.0 | 1.7, then 0.12 to 0.17 |
| Commits | As shipped | All | 0.9 to 1.8 | 0.2 to 2.7 |
| Creates | As shipped | All | 0.7 to 1.1 | 0.15 to 0.53 |

- **Turns to start are not enough.** A commit is cheap to start, and most of its work comes after storage and the log, in waves. The flood had all 3,000 in service, and room opened for nobody. Hence the allowance.
- **Refusals are work that no scheduler orders.** At 950 a second they took about a third of a core, by our reading of a profile, in HTTP, the audit log and forwarding. A closed loop sends fewer only if it is answered later. Hence holding back.
- **The cost is an estimate, and a wrong one shows.** A create cost several commits and counted as one, so a flood of them looked as light as the honest load. It now counts as four.
- **The first 5 s of most floods miss the target.** The node accepts 1,000 connections then, meets code that it has not compiled, and has yet to learn what the requests cost. We did not take that apart.

## Options

| Question | Chosen | Not chosen |
| --- | --- | --- |
| Measuring a request's CPU | An estimate, from its kind and the memory that it reserves | The JVM counts none for a virtual thread. Sampling cannot tell a running one from a queued one. A scheduler of our own needs the JDK's internals |
| Threads | One event at a time, on whichever thread finds nobody at it | A lock, at which an event loop can wait behind a thread that has no core. Concurrent sets, as before, which made each rule hard to change |
| The backlog against new work | Half each | Oldest first, which keeps everybody late until the backlog is gone. Newest first, which uses up the five retries of whoever was refused once |
| A full book | The far end of it | Any second: 7,000 refusals a second in the model, and 76% |
| The longest `Retry-After` | 24 s, with a last try within it | 30 s, or one without that try: with a shortage of 13%, 688 to 2,839 of the model's readers gave up |
| Readers in a shortage | An eighth of a writer's weight | A weight that falls while writers are refused: it stuck low, and readers gave up |
| Work whose caller has gone | Dropped where it waits, and finished once it has started | Dropping it up to its proposal [gained nothing](accept-queue.md#options), and a commit that outlasts its client's timeout would never land |
| Who refuses a forwarded change | Its owner | The receiving node cannot see a twin, so it could never say 429 |
| The deadline | Two parameters of the request | A field, which nodes of 0.5.0 could not read |

**A lent table** is now bounded on its borrower, which knows the turn, and its lender lets all its requests pass.

## Wrong guesses

- That readers could fill whatever the pace of writers left. Their own work then came back in waves, the pace fell further, and the model landed under 40%.
- That a request's mean cost would tell costly ones. One huge compaction would have throttled its principal's next eighty appends. The gate goes by the share that are lengthy.
- That a yield makes a long loop harmless. Eight of them made each of another request's five waits 8 ms, and those were listings that really took three times their estimate.
- That a loan is no principal. It has none, so it counted as a second one, and the allowance held back a lone principal while cores idled.

## Left

[A later page](first-seconds.md) takes some of these up.

- Run every scenario three times on a quiet machine, and the secured peak through a kill, a freeze and a cut on separate machines. Nothing here has run on a node with more than one core of its own.
- Connections, buffers, working memory, events and rankings still refuse by themselves, with a `Retry-After` that no book has planned.
- The heap's shares are in one class, `HeapShare`, but come to 1.2 heaps.
- A cluster without authentication has one principal, so there a flood of changes competes with other writers as their equal.
- A reply that is inflated for a client without gzip is charged at its compressed size. No flood of locks, and none of costly commits, has run on real nodes.
- A cold node should book fewer returns, and a node whose line stands should let messages gather whatever its rate.
- `Scheduler.usage` has each principal's requests, refusals, cost and bytes. Nothing shows them yet, and nothing caps them.
