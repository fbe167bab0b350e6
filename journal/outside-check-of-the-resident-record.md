# An outside check of the resident record and the bounds on overload

A tester, a model that wrote none of the code, looked for a wrong answer from [the resident record](resident-record.md), [the accept queue and the tables' bounds](accept-queue.md),
and the HAProxy that [learns owners](straight-to-the-owner.md). It found none, and no loss. It found that a table's bound starves the writer that has the turn. That is fixed, except on a lent table.

Every run used unchanged programs as processes, on a machine too busy for timings. Each kind of run but that through HAProxy was repeated on 85ea02d3, which has all three changes.

## The promises

- A load, a 304 and a test for existence show every change that was acknowledged before they began, through any node. That includes inherited and shown properties.
- A key has one outcome. An acknowledged commit is in its table once, and a refused one never.
- A sending that gets 429 changed nothing, also behind a proxy that resends.
- A table that came back without a file is refused until it is accepted, and a grant ends when it is revoked.
- A strict writer that commits within its turn lands.

## What reading showed

| Suspicion | Why it fails |
| --- | --- |
| A value that is read during a write is kept | The stamp is taken before the read, and the write gives its family one that it never had |
| A range deletion, a checkpoint or a restore passes the stamps | A range over several families, and `Replica.replace`, stamp all families |
| A note lapses in the cache | Only a note's absence is kept |
| Recent snapshots outlive an expiry, or come from an abandoned version | They belong to one version. Only `Lineage` writes their rows, and it keeps both in step |
| A draft's refs differ from its rows | `setRef` and `removeRef` change both |
| A lane keeps an erased table, since its step settles late | `advance` forgets the head's stamp |
| A new manifest's unpacked block shares a buffer that is used again | It is a copy, and a second block discards it |
| A request is both refused and started | Whoever removes its number from one set answers for it |

## What held

| Run, on three nodes | Size |
| --- | --- |
| Six workers each change their own names through any node, and ask all nodes at once, while readers race them with ETags. Each answer must match a model's state from its own span of time. The changes are creates, drops, undrops, registers, renames across namespaces, appends, transactions, replays, a file sent again, rollbacks, expiry of the newest snapshot, and inherited properties on three levels, in rows on both sides of the cache's 2 KB. Nodes are paused, killed and wiped, and four times a paused node with a warm cache had to install a checkpoint | Four runs; 19,934 changes and 160,231 answered reads |
| An earlier tester's recorded load and checker, under kills, pauses, cuts, empty and old disks, restarts of all nodes, and 3,000 commits in flight at the leader's death | Two runs; 31,622 snapshots; the nodes' hashes agreed |
| Bursts of 3,000 appends on new connections, with hang-ups, twins, and requests that are split or longer than the read-ahead. Storage is slowed, and the owner is paused or killed. Most keys are never sent again, so that a late landing would show. 27,000 keys went through the shipped HAProxy | 48,000 keys. None landed twice, and none of the 14,369 that got only 429 landed |
| With TLS: grants that are set and revoked, undrops without a list and their accepts, and windows set on a namespace or the catalog, each then asked of every node | 40, 12 and 30 rounds in each of two runs. The first run's script also revoked grants that did not exist, and rightly got 400 |
| 2,000 handshakes at once, while the certificate is renewed | Six crowds, all served |

No bug was planted to show that the new scripts would notice a stale cache.

## A full table keeps out the writer that has the turn

Commits that wait out a turn count as in service. Once they fill the table, none ends until the holder commits, and the holder is held behind them. Here a strict writer has a turn
of about 4.4 s, and commits after 2.2 s.

| Table | Appends that wait | Before the bound | With it | Since the holder passes it |
| --- | --- | --- | --- | --- |
| Not lent | 900 | Lands | Lands | Lands |
| Not lent | 1,200 | Lands | 409 after 3 s, in 2 of 2 | Lands, also when forwarded |
| Kept lent by transactions | 50 | | | Lands |
| Kept lent by transactions | 1,200 | Lands, on 0.5.0 | | **409 after 3.6 s, in 2 of 2** |

A lent table's turn is on the borrower. The owner counts what it relays as in service, and does not know who has the turn. The 409 is true and nothing lands, so this costs a retry
and no rows. But it can recur in each turn while over 1,024 commits gather, or 32 for each core on a late table.

It is still open. Letting all requests for a lent table pass would mend it in a line, but the borrower does not bound relayed requests, so a hot table with transactions would have
no bound at all. That would need the overload runs again. The better fix is to bound a lent table on the borrower, which knows the turn.

## Wrong guesses

- The first try at a lent table sent one transaction before each load, and got 409. So did 0.5.0, and so did 50 appends, so the bound was not the cause. The loan of 2 s probably ended between
  each load and its commit. Whether a table that keeps changing hands starves a writer for good is not known.
- With storage at a median of 0.9 s, some appends through HAProxy took over 40 s, which looked like a leaked place. But 0.5.0 had such waits too, and the table served at once afterwards.

## Not tried

- A restore, a drill or a takeover beside warm nodes; a rolling upgrade from 0.5.0; a note that really lapses; the collector and deletion locks. These were only read, or not reached.
- Real engines, partitioned tables, and manifests in snappy, zstd or bzip2 through the new `Content.readUpTo`.
- A late table, on which loads that wait for turns can keep other loads out.
- A client that has the turn and floods the table under the same name. All its requests pass the bound, and so do its host's if it has no name.
