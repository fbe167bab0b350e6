# Fewer bytes for a commit

**Problem.** At the peak a commit and its load made the nodes send 131 to 143 KB, by the run, where the work that was set aside
sent 54. The target was 0.4 of 6335daf's. [set-aside/chunks.md](set-aside/chunks.md) has the roofline, and the trials of
dictionaries and encoders. This page says what was ported, and where we chose otherwise.

## What each change gave

The peak's mix with slow blobs and no existing keys, for 40 s. Each row is one run at a fifth of the peak, in KB for a commit and its load.

| | To clients | To storage | Between nodes | All |
| --- | --- | --- | --- | --- |
| Before (`b49b1ba`) | 60 | 31 | 40 | 131 |
| Dictionaries, the quick encoder, counted names, and deltas between nodes | 28 | 20 | 6 | 54 |
| Manifests without their fields' descriptions, and records deflated from 2 KB on | 28 | 21 | 6 | 55 |
| Lists without them too, and records deflated from 1 KB on | 28 | 18 | 6 | 52 |

The deltas touch only the third column, and the chunks alone make the first two. A stock commit on a hot table gets 176 KB of replies
where it got 386, and on a small one 14 where it got 36. The last row is 0.40 of the first, and 0.38 of the 137 KB that 6335daf took in another run.

Other work landed between the rows, and the first run was overloaded. The third row should have shown 1 KB less, and we do not know why it did not. Three runs of
that build at 0.6 of the peak, each with a backlog, gave 51, 52 and 60 KB. So **the target is met by less than runs vary.**

About half of what is left is the hot tables' history, which stock clients ask for four times a commit. A manifest of one file is 5.1 KB, of which 4.9 are its two schemas.

## Where we chose otherwise

**Every load still reaches the owner.** 40147dd's `ReplyCache` answered a load itself while its replica showed the same version. That
saved about 2% of the CPU at the peak, and half for loads of tables that never change. But a load is also how a writer asks for its turn, how
an unchecked table is searched, and how an owner learns to write files ahead, and each needed a rule in the cache. The cache now holds only
a base for the next delta. The reply is byte for byte the owner's, so the cache cannot be wrong. A workload of loads alone would be the
reason to think again.

| A way to spare the bytes between nodes | Verdict |
| --- | --- |
| Forward the held reply's `ETag`, and answer from the cache on 304 | Works with old owners too. But it saves nothing on a table that has changed, and would be wrong once a reply depends on its caller |
| 40147dd's recipes, with an object for each piece on both nodes | Its journal found that they doubled routing's CPU, so replies up to 8 KB crossed whole |
| **Deltas into one array** | Chosen. The asker keeps the array that it sends to its client anyway, with ids and offsets. Decoding is 0.2% of the profile, so small replies use it too |

Replies over 512 KB, or some 9,000 snapshots, get no delta. They take `Outbox` and `Spool` as before, which never hold a history whole.
Offers wait for cluster format 2, so a node of 6335daf is sent what it knows. Our first version put a flag in the ping for that, which the format made needless.

**A list's name holds its snapshot's id.** 40147dd used a random prefix and a counter. A virtual machine that is resumed from a
snapshot of its memory would count the same numbers again, and overwrite live lists in a hot table's directory. The id is in the same
entry already, so deflate pays only for a match. Manifests keep their random names, since no reply shows them.

**Lists have two headers.** When we removed the fields' descriptions, `StandInTest` failed: the generator writes a stock client's lists with the
catalog's writer, and they must be like Iceberg's. So it has `writeDescribed`.

**A small front that is cut is always compressed quickly,** where 40147dd did so only if one entry went. A client that asks what has changed
cuts one in most requests. Doing it also for a whole chunk that had merely lost its dictionary took a list of 30 entries to 1.5 times one stream's size,
which a test caught.
