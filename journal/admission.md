# One line at the owner

**Problem.** Two rules acted on each other. `CpuAdmission` held requests at the owner in order of arrival, and `Throttle` learnt a limit at the
receiving node from hang-ups. Neither knew a commit from a load, so a flood of loads held up commits, and every refusal said `Retry-After: 1`.
[The rule that was set aside](set-aside/one-admission-rule.md) had priorities, in fifteen classes. It learnt a pace, and so turned pauses of 100 ms into seconds of 429s.

**Now.** `Admission` learns no pace. It starts a request while fewer than eight threads a core are runnable, and while fewer requests than cores
are started and have not run yet. Both are read at that moment, so a pause leaves nothing behind. [limits.md](../docs/limits.md#overload) has the order and the times.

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

## Not built

- **Writers' loads as a class.** Dashboards also commit now and then, and a new writer has not yet. Counting each client's recent reads needs no such threshold.
- **One patience for the node.** A few impatient clients would spend the five retries of every stock client.
- **A lock.** An event loop would wait for it behind a virtual thread that has no core, and forwarded requests arrive on the log's port.
