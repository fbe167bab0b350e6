# A console that explains trouble

A model that tried the product as a platform team would slowed storage by 400 ms. The p99 went to 4.8 s under a green "3 of 3 nodes ready", and
11 failures in 80 appeared nowhere. The overview knew only whether a node could serve, and only commits that landed or conflicted.

## Choices

| Question | Chosen | Instead of | Why |
| --- | --- | --- | --- |
| Is storage slow? | The node's own probe, as a median over five seconds | Commits' storage stages | The probe needs no traffic, and a large commit is slow on healthy storage. 200 ms lies above the p99 of 150 ms that the slow-blob workloads give storage |
| Where does the time go? | Once a second, the growth of the stage timers that `/metrics` already has | A histogram for each stage and second | It costs a commit nothing, and means add up over stages and nodes. Percentiles do not |
| Where are 5xx and 429 counted? | As the reply's headers leave | The wrapper around the router | That never sees a refusal for connections, buffers, a reconnect storm or the token gate |
| Which tables did a key change? | The events at the time of its decision, matched by table and snapshot | Names in the key's record | There are 350 million records. Events are there already, last as long, and are filtered by grants. The price is that a refusal names no table |
| How are tables searched? | The ranking's scan of names, reading only the page's tables | An index, or listing in the browser | 23 to 61 ms for 30,006 tables, in twelve requests at a load average over 100. It also gives the counts of files |
| How is a page redrawn? | Patched in place | Replaced, with the scroll put back | Elements that stay need nothing put back. The focus does, since a patched link may now lead to another table |

A starving writer was hidden twice: only the 20 busiest tables were kept, and 10 s of silence ended a wait, which a MERGE of 11 s exceeds at every attempt.
Conflicts in a row are now kept for five minutes. The wait behind `waybill_writer_wait_seconds` still ends after 10 s, since an alert rests on it.

## Cost

A commit gains a check of its path, a handler, two additions, a lookup of a header and one future. A loop over stand-ins for those, on three threads, took 57 to 60 ns of CPU
a round once warm, and 94 at first. No cluster benchmark was run. An overview of three nodes is 34 KB.

## What was wrong at first

- The time to reach the owner was the mean at the receiving nodes less the mean at the owners, over different requests: owners also time creates and refusals.
  The browser test showed a create where it expected a commit. Both sides now count the replies that carry `Server-Timing`.
- A commit whose upload or proposal failed gave that time to the stage `reply`, so an outage of storage would have been blamed on replying.
- On a hot table, the history came a few snapshots after the refs, and `main` stood in the fourth row as if it had been rolled back. Only a screenshot showed it.
- The browser test expected 400 ms in the stage of writing, and got 326 on two crowded cores: a write overlaps the build. It now compares the page with the commits' own `Server-Timing`.
- A red line along zero in the chart of failures looked like trouble.

## Left

A writer that only ever gets 429 or 5xx shows in the rates and not by name. Nor does one that starves in transactions, or that shares its identity with one that commits.
