# Turns that help

[turns-beside-appends.md](turns-beside-appends.md) has since changed the turns of writers that validate. It also found that the open-loop rates below
leave out what the unaided clients land on the same table, which was 0.7 a second in a later run.

## The problem

With slow blobs, 40 strict stock writers that offered 61 commits a second landed 2.2, from 0 to 24 each. A writer that needed over 5 s still got turns,
and stalled appends in each. DuckDB never got one, since each of its commits comes on a new connection. A move of a table forgot who had lost.

## The roofline

A wait for storage at 25 ms median and 150 ms p99 is 34 ms on average. The writer has three in a row: a HEAD and a GET of the parent's list, and a PUT of its own.
The catalog has two, each the longer of two requests: the list beside the manifest, and the metadata file beside the data file's HEAD.
With the log and HTTP that is about 195 ms, or **5.1 commits a second**, and none of it can overlap the next writer's, who needs the committed version.
We measured 163 ms from the load to the queue and 53 ms from there to the next turn, with cold JVMs.

Iceberg's library also merges at 100 manifests, reading them one by one. That is 3.4 s for each 100 commits, and lowers the limit to 4.4.

## What we tried

`hot-stock.json --strict` with appends only and slow blobs, 70 s, one run each. Each row includes those above it. The shared cores changed the results as
much as the rules did, so the reasons come from logs of each turn and not from the totals. The quiet runs went two at a time on twelve cores.

| Change | Commits/s of 61 | Each writer's | Load average | What the log showed |
| --- | --- | --- | --- | --- |
| None | 2.2 | 0-24 | 56 | Not logged. By the code, a load that timed out ended its sibling's turn, and all of one client's loads went before the next client's |
| Clients alternate, newest load first; a hang-up ends only its own turn | 2.1 | 2-4 | 67 | Turns of 197 ms. One in ten lapsed |
| Up to five of a client's loads race for its turn; a refusal does not delay the next turn | 1.0 | 1-4 | 121 | Turns of 149 ms. At the hundredth commit everyone merged at once, and the table never recovered |
| The catalog merges for retried appends | 2.4 | 2-5 | 143 | No stall at the hundredth commit |
| The same | 3.5 | 3-7 | quiet | Turns of 131 ms. Twice the debt for lapses ran out, the whole line was answered at once, and no turn started for up to 8 s |
| A lapse is debt only if an append waited | **4.7** | 6-9 | quiet | Not logged |

At 8.7 offered the last row landed 4.5, 5 to 8 each. With one commit in flight each, the row before it landed 4.7, 6 to 8 each, and nobody gave up.
So **the target of 5 is missed**, at about 90% of the roofline. We had guessed that the order of the line was the cause. It explained the unfairness;
merges and debt explained the collapse.

Not tried: letting two *clients* race for a turn, which we estimate at 8% and which costs a retry; and writing the metadata file before the list is read, which would save one wait.

## Hopeless turns

A node now remembers each client's last load, so the attempt that lost shows what the writer needs, and no turn is spent to find that out.
This replaced the count of overruns. A first turn is still 1 s at most, because stock PyIceberg and invalid overwrites never come back, and their client's next read would
stall the table for 5 s. Where threads share a client, their loads hide the need, and a hopeless commit can still take turns until its snapshot id or the debt shows it up.

## Which connection

A commit on a connection that has not loaded the table counts as its host's. Making the host the identity of every client without a header
would have been simpler, but all such writers behind one balancer would then share one place.

## When a table moves

| Option | Cost |
| --- | --- |
| A new owner gives every first load a turn | Readers would stall every table just after a failover |
| The node that forwarded the refusal remembers it | A balancer may send the retry to another |
| **A note in the ledger** | A small command for each loss and for the landing after it, and a lookup for each load, whose cost we have not measured |

A note lapses by itself and old nodes apply it unread. A load now syncs before it waits for its turn, so that it sees the note.
