# Quotas

The scheduler shares a full node, but an operator could neither cap a tenant nor see who costs most. Two things make a cap hard here. Requests enter at any node, and
a refusal of a change makes a promise about the other sendings of its key.

## A rate for the whole cluster

| Option | Why not |
| --- | --- |
| Each node allows the rate divided by the number of nodes | A stock client stays with one node, and would get a twelfth of its quota on twelve |
| Shares that follow each node's demand | They lag the load by a round, strand tokens when it moves, and need a floor for a node that has had none |
| One node keeps each bucket and lends tokens | A request waits for that node, and its death needs a handover |
| **Each node has the whole bucket, and takes out what the others report** | Chosen |

A bucket is one time: until when its tokens are spoken for. Nodes report what they have taken every 100 ms, and say nothing while no quota is in use. Tokens that several nodes spend at once become a debt, so
the long-run rate is exact. `ThrottleTest` floods one or all of twelve nodes for two minutes, at 2, 100 and 1,000 a second. The cost is that a sudden flood of all nodes runs up to 20 s of debt,
which is the most that a bucket remembers.

A request that is up to a second early waits. PyIceberg does not retry a 429, and a client that sends one request after another then never sees one. Changes may wait for two seconds and reads for one, so under
a flood of reads the commits still pass, with no second queue.

## Who refuses a change

A 429 says that nothing was changed. The receiving node cannot know that: the key may be decided, or derived from the body. The owner can, but it does not know a provider's groups.
So the receiving node marks the request and sends it on, and the owner refuses only at the point where `Decider` would begin new work. A replay is free.
Answering 503 at the receiving node would have saved the forward, but a stock client that runs out of retries then reports an unknown outcome for a commit that plainly did not land.

## Counting tables

| Option | Why not |
| --- | --- |
| A row that each create reads and rewrites | Creates come from all owners, and all but one of each round would go stale |
| Striped rows | Reading the sum is a scan, and stripes still collide |
| Counting the event feed in the background | At thousands of creates a second the limit is passed by thousands |
| **An edit that adds** | Chosen |

`Edit.Add` is applied by each replica, so a command need not know the count. The row holds the count less the limit, so "there is room" is the existing condition that its first byte is 0xFF.
In `TableQuotasTest`, 24 creates that are built on one count land with no stale verdict, and with room for four, exactly four land.

Counters exist only for quotas, so a warehouse without one pays one cached read and one condition for each create or drop. Setting a limit counts the names at one log position and adds the difference to the counter
as it was there, so tables that come and go meanwhile are not lost. The first count runs before the counter exists, which is why there is a second.

A drop must take away exactly what the table added, whoever has joined or left a group since. So a table records the holders that it was created under, and a quota enrols the principals that it covers when it is set.
The create, the drop and the recount all use that one rule.

## On three nodes

One run, on a busy machine. Twelve clients created and dropped tables for 25 s under a limit of 40, and one node was killed meanwhile. 379 creates and 342 drops landed, and 592 creates got 403.
No listing showed more than 40 tables, and the count agreed with the last one. A hundred clients then loaded through the two survivors for 20 s under a rate of 50. They got 1,101 answers, which is the rate,
its burst and its second of waiting, and 3,827 refusals.

Setting a limit on tables was not timed on a large warehouse.
