# The accept queue, and each table's work

**Problem.** At twice its capacity, with clients that time out in 500 ms and retry at once, a cluster landed nothing, and went on landing nothing after the load had fallen.
Nodes held 11,000 sockets each and counted thousands of loads as served, while clients got none. The kernel's backlog and the sockets that a loop had yet to read were served oldest first,
however old. So every reply was late, also the 429 that should have sent its client away, and each timeout opened another connection.
A prototype that bounded only that queue showed a second collapse, on the hot table, with owners that gave up their tables in turn.

**Now.** `AcceptQueue` stands before the event loops, `TableLines` bounds each table's work in service, and a node with full cores counts as busy and not as slow. `ReconnectStorm` is gone.

**With 500 ms timeouts the old build fell to nothing in three runs of six (one of them void), and the new one in none of three. With TLS and timeouts of 5 s the new build did worse in both pairs that count:**
22 to 45% over the stated capacity where the old one had 57 to 63%, and 1.4 to 2.8% of the commits gave up where next to none had. We do not know why. We kept the change because it met the target in each
run that counts, and the old build in four of seven.

## Runs

Three nodes with one core each, slow blobs and the peak's mix. Their compilers, the generator and the blob service shared seven more cores. The load was 40% of the capacity, then twice it for 30 s,
then 40% again. Three such rigs ran side by side on an otherwise idle 32-core EPYC, the old build (45feea00) and the new in turn. The first round measured the capacity on the old build, and all later ones used it:
350 commits a second, and 279 with TLS. **That is too low,** since goodput reached 200% when loads were put off, and another machine had measured 900. So these bursts were milder than their name.

Goodput is the share of that capacity in each 5 s while 2 s of work waited. A run passes if that stays at 90%, and the usual p99 is back by 65 s. A run is void if the generator's cores were over 90% busy
in the first window that missed. No run broke a promise or had an election.

**Timeouts of 500 ms, immediate retries, one hot table.** About 29,700 commits.

| Build | Round | Goodput: mean, least | Usual p99 back | Gave up | Verdict | Calm p99, s | Calm CPU of three nodes, % |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Old (capacity 337) | 1 | 26%, **0% for 45 s** | Never | 18,020 | Void | 0.77 | 170 |
| Old (capacity 363) | 1 | 122%, 80% | 65 s | 1,407 | Fail | 0.79 | 174 |
| Old | 2 | 137%, 106% | 50 s | 513 | Pass | 0.73 | 166 |
| Old | 2 | 63%, **0% for 30 s** | 70 s | 9,422 | Fail | 0.79 | 162 |
| Old | 3 | 53%, **0% for 30 s** | 70 s | 12,633 | Fail | 0.74 | 163 |
| Old | 3 | 142%, 104% | 50 s | 861 | Pass | 0.79 | 176 |
| **New** | 1 | 142%, 109% | 50 s | 367 | Pass | 0.81 | 179 |
| **New** | 2 | 146%, 124% | 50 s | 246 | Pass | 0.75 | 179 |
| **New** | 3 | 134%, 105% | 55 s | 649 | Pass | 0.74 | 173 |
| New, but a backlog of 192 in the kernel in place of the queue | 1 | 114%, 87% | 60 s | 1,883 | Fail | 0.74 | 170 |
| New, and drops a commit whose caller left during its fetch | 2 | 139%, 102% | 55 s | 492 | Pass | 0.82 | 178 |
| New, without the bound on tables | 3 | 122%, 91% | 55 s | 1,301 | Pass | 0.74 | 166 |

**TLS and authentication, timeouts of 5 s, the peak's retries, six hot tables.** About 23,700 commits.

| Build | Round | Goodput: mean, least | Usual p99 back | Gave up | Verdict | Calm p99, s | Calm CPU, % |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Old | 1 | 113%, 66% | 60 s | 1,280 | Void | 1.05 | 214 |
| Old | 2 | 163%, 131% | 35 s | 1 | Pass | 0.78 | 175 |
| Old | 3 | 157%, 108% | 40 s | 15 | Pass | 0.72 | 164 |
| **New** | 1 | 121%, 87% | 55 s | 804 | Void | 0.74 | 173 |
| **New** | 2 | 122%, 90% | 55 s | 669 | Pass | 0.73 | 164 |
| **New** | 3 | 145%, 106% | 50 s | 324 | Pass | 0.78 | 176 |

The calm p99 is unchanged. The calm CPU is of one 5 s window. Its median is 7% higher without TLS, in ranges that overlap, and no higher with it.

The variants are the switches `x.small`, `x.drop` and `x.off` of the commit that added `AcceptQueue`. Each ran once, so what a part gains by itself is only suggested. The queue without the bound on tables did not collapse. With the bound, the hot table landed 45 to 100 commits a second during the burst, and without it 37 to 61.
The rule for full nodes was not measured alone, and had little to do: no old node gave up its tables here, and **one new node still did,** in round 3. The second collapse did not show in any run.

**The loss with TLS** was not taken apart. Its suspects, of which none is tested:

- A long round lets only 16 connections in, so new ones wait. The line then holds their requests for its 4 s, since it does not know of that wait, and a client with 5 s hangs up and costs another handshake.
- `ReconnectStorm` sent reconnecting clients away for up to 8 s, and nothing at the receiving node does now.
- The old build's own runs differ by as much.

## Options

| For the sockets | Verdict |
| --- | --- |
| **Accept at once, and queue in the process** | Kept. It knows each socket's age and host, and whether its caller has gone. The kernel's backlog stays at 4,096, and in a test 3,000 clients that connect at once are all served, with and without TLS |
| A small backlog, and accept only what the loops have read | Worse in its one run, though the kernel's drops cost the node nothing. It drops probes like anybody, and each drop costs a patient client a second |
| Answer 429 or 503 from the queue, unread | Not built. TLS needs the handshake first, which is the cost to avoid. And the right status depends on the request: a 429 may deny a twin, and some clients clean up at a 503 |
| Refuse the first request of a connection while the queue stands | Not built. It would refuse a patient crowd whose handshakes were just paid for, and the receiving node cannot see a twin |
| Know a probe by its first bytes | Not built, since TLS hides them. Hosts take turns instead. A balancer's checks share its clients' address, and gain only from being newest |

The end of a stream shows only behind its bytes, and Java has no call that peeks. So `WaitingSocket` reads up to 8 KB ahead, and hands them to the loop.

| For a table | Verdict |
| --- | --- |
| **1,024 in service, and 32 a core while callers give up on an owner that is short of cores** | Kept. We tried no other numbers |
| A small bound at all times, or whenever cores are short | Not built. 1,000 appends a second on slow storage need some 300 in service, also on a node that they fill |
| One bound for all of a table's requests | Not built. Loads that wait for a turn would keep out the commit that ends it, and stuck commits would keep out replays |
| Drop a commit whose caller has gone at any point before its proposal | No gain in its one run. And a commit whose fetch outlasts its client's timeout would never land, however often it was sent. So work is dropped only where it waits for others: in a line, and for a slot in its table's queue |

Replays used to start whatever the load, as if they were cheap, but a standard commit's reads a metadata file. They are now bounded by table too, and one that finds no room gets 503.
So does a resend whose twin is in the line or in service. It used to get a 429, which says that nothing was changed.

**Wrong guess.** We thought that commits which wait out a turn could keep its holder out only on a late table. A tester, a model, showed it on a real node at the usual bound: behind 1,200 waiting appends
the holder was held until its turn lapsed, and got 409. So the holder now passes the bound. That came after the runs above.

## Left

[One scheduler](scheduler.md) has since replaced the lines, and has what is left now.

- A request does not carry its wait in the accept queue, so the later lines cannot count it. A deadline in `Request` would.
- The line for cores still serves the oldest first, for half of a client's timeout, and each refusal is first forwarded to the owner.
- Requests on connections that are already open have no bound but their number, so `LoopLag` stays. Neither have handshakes of clients that connect first and greet later.
- A twin on another node is not seen, and neither is one by the 429s for connections and buffers. There a 429 still speaks only of its own sending.
- While a table is late, loads that wait for a turn can fill its bound on reads, and keep other loads out.
- A node whose cores are full for a bad reason, such as its collector, now keeps half of its weight unless it stands still.
