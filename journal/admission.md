# One rule for admission

**Problem.** Two rules acted on each other. `CpuAdmission` held requests at the owner in order of arrival, and `Throttle` learnt a limit at the
receiving node from hang-ups. Neither knew a commit from a load, so a flood of loads held up commits, and every refusal said `Retry-After: 1`.
[The rule that was set aside](set-aside/one-admission-rule.md) had priorities, in fifteen classes. It learnt a pace, and so turned pauses of 100 ms into seconds of 429s.

**Now.** `Admission` learns no pace. It starts a request while fewer than eight threads a core are runnable, and while fewer requests than cores
are started and have not run yet. Both are read at that moment, so a pause leaves nothing behind. [limits.md](../docs/reference/limits.md#overload) has the order and the times.

## The model

`OverloadModelTest` is the model of 40147dd without its link, and with an event loop that takes the core from requests' threads. Its floods of commits, by one
caller or on one table, are gone too: changes of one rank are served in order.

| Tried | Result in the model |
| --- | --- |
| Past 4,096 waiting, refuse the last at once | Clients that ignore `Retry-After` spun, and 1,047 commits a second fell to 20 |
| Past that, every newcomer waits only 200 ms | 150 to 570 a second, and writers were refused in a flood |
| Only busy readers wait so briefly, all refused in one sweep | The spinning ended. But 4,000 refusals in a row took the appends' p99 from 30 ms to 75-97 |
| **Only as many of them as the line is too long by** | Under 60 ms |
| A retry joins the line as a newcomer | A fifth short for 35 s, 173 loads gave up, though the backlog was under 10 s: each try was a lottery |
| **A retry keeps its age** | None gave up |
| A client's timeout is applied to its later requests | A tenth of the stock writers' operations timed out in a burst |
| **Also to those that are already waiting** | Under a tenth |

## Real processes

Three nodes, each pinned to one core, with `peak-steady.json` at 0.03: 120 commits a second. They ran without the optimizing compiler, which otherwise takes
such a core for minutes. 1974db38 and 308e1dfb (with 3105d54e) ran in turn, three times each, four clusters at once on an otherwise idle 32-core machine. No run that ended broke a promise.

| | Two rules | One line |
| --- | --- | --- |
| Loads on 3,000 connections for 15 s: append p99 by 5 s, from 0.5-0.9 s | 6 to 18 s, and once over 1% gave up | 2.0 to 6.0 s at first, then 1.2 to 2.1 |
| Four times the rate for 15 s, 10 s after that flood: commits/s | 201-257 | 262-310 |
| All nodes restart: commits that gave up | 241, 14, 18 | 44, 106, 21 |
| The same: terms after the first that was seen | 4, 0, 0 | 0, 1, 0 |
| Timeouts of 500 ms, and eight times the rate for 10 s: commits/s afterwards | 100-260 twice, and **none** once | **None, in all three** |

So a flood still misses its target of twice the p99, and a restart is no better: cold code on one core needs 15 s to serve. Runs of ten times the rate for 30 s outlasted their time limit and gave nothing.

**The last row was a regression, which the model does not show.** I had guessed that refusals at the owner make `Throttle` needless. But once reconnections keep the receiving
node's loop behind, a refusal needs several of its rounds, and comes after its client has left. That cause is inferred from the loops' CPU and from `/metrics` going silent.
`ReconnectStorm` now refuses in the round that reads the request.

Single runs of the same clusters, on cores that had other work:

| Run | Result |
| --- | --- |
| Timeouts of 500 ms, twelve times the rate, without `ReconnectStorm` | 266, 178, 99, 13, 250 commits/s by 5 s |
| With it, on a later base | 253, 317, 308, 312, 302 |
| Seven times 160 a second for 10 s | 296-445 until the backlog ended, with no election |
| An early version, six times that rate on cores of its own | Fell to none after 35 s, with an election. One node's uploads took seconds each. It did not recur on a later base, and its cause is unknown |
| Storage refuses all for 10 s, or takes 200 requests a second for 15 s | The usual p99 in the third window after it, or the second, with no election and no 429 |

So `ReconnectStorm` rests on one run. Of 24 that were to compare with and without it on an idle machine, 23 outlasted a time limit that I had set too short. In the other, with it,
a flood gave p99s of 1.9 to 2.5 s, from 2.1 just before it, and 8.3 s as its 3,000 connections closed. Their hang-ups may have had writers sent away; that was not examined.

Returns were first spread at 1,500 a second for each core, and impatient clients then got three refusals for each answer. At 750 the model's core idled, so it is 1,000.
The rule does not see work that queues on the storage loops or in the log. It is also more code than the two that it replaced.

[The same rule now also runs at the receiving node](admission-at-entry.md), which has later figures for all of these loads.

## Not built

- **Writers' loads as a class.** Dashboards also commit now and then, and a new writer has not yet. Counting each client's recent reads needs no such threshold.
- **One patience for the node.** A few impatient clients would spend the five retries of every stock client.
- **A lock.** An event loop would wait for it behind a virtual thread that has no core, and forwarded requests arrive on the log's port.
