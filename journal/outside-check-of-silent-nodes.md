# An outside check of silent nodes

A model that wrote none of it checked [HAProxy's resending](silent-nodes.md), on a machine whose load average was 400 to 500 on 32 cores.

## What is promised

| Promise | Result |
| --- | --- |
| Nothing lands twice, an acknowledged change stays, and a transaction is whole | Held in every run |
| A 404 or 409 is only for a change that did not land | Broken for Iceberg 1.10's drops. Mended |
| A planned stop fails nothing | Broken with TLS. Mended |
| A node loses its requests after 0.8 s of silence | With TLS it was 0.2 s. Mended |
| Requests go to prompt nodes, else to ready ones, else to live ones | Broken for changes without keys, and for resends. Mended |
| Reads are resent | Not those that use POST. Mended |
| A request of up to 128 KB is resent | The limit is 120,000 bytes, chunked or not. The manual now says so |
| A 429 means that nothing was changed | Broken for a second copy, on mock nodes. Mended |
| A thawed node harms no client | Held for stock clients |
| A load waits 20 s at most for its turn | No load was timed alone. Stock Java's slowest operation took 12 s with its retries |
| A cut-off node lets callers go in 0.4 s; the order and patience of the two lines; the length of turns | Not tried. The lines were only read |

## The record

Three nodes and HAProxy 2.6.12 served 20 threads. PyIceberg 0.11 made appends, overwrites, creates, drops and logins, with and without added keys,
and some of its bodies were chunked or padded to 100, 125 and 300 KB. Iceberg 1.12, with keys, and 1.10.1, without, made appends, overwrites,
two-table transactions, creates and drops. Runs with TLS also had authentication. Each snapshot carried its operation's id, which was counted afterwards.
Each run had six freezes of 0.5 to 10 s, 8 s of stutter, a kill, a kill of a frozen node, and three planned stops.

| Configuration | Operations | Landed twice, or lost | Refused but landed | Unknown | Of those, at a planned stop |
| --- | --- | --- | --- | --- | --- |
| Before, TLS | 4,941 | 0 | 0 | 10 | 6 |
| Before, plain | 5,027 | 0 | 1 | 6 | 0 |
| All but the drop's key and the 429, TLS | 6,036 | 0 | 1 | 5 | 0 |
| After, plain | 6,769 | 0 | 0 | 3 | 0 |
| After, TLS, at a load average near 100 | 8,873 | 0 | 0 | 1 | 0 |

The first run lacks PyIceberg's commits, through a mistake in the rig. In the last rows, each unknown is a large or keyless change whose node was killed.

## Finds

| Find | Cause | Change |
| --- | --- | --- |
| A drop that landed got 404 | HAProxy rightly did not resend it. But Iceberg's client resends any DELETE after a hang-up or a 502 | HAProxy gives a drop a key, and resends it itself |
| Busy nodes with TLS lost their requests | HAProxy gives a check's connection, handshake included, only `inter`, which was 100 ms | With TLS, `inter` is 400 ms. Handshakes took a server down 139 times in a run before, and 16 after |
| Resendable requests got HAProxy's own 503 | A retry stays in its backend, which has no node left in an election | That backend hangs up, and the outer hop chooses again, now up to three times |
| Changes without keys went to a node known to be frozen | With no prompt node they went to any. The earlier configuration had not done that | They try ready and live nodes first |
| Logins and signatures waited at a frozen node | They are POSTs without keys | They count as reads |
| A second copy's 429 said "nothing was changed" | The router turns such a 429 into a 503, and HAProxy did not. A line knows a retry only by a key that was sent | HAProxy does the same |

**Lost option.** `fall 7` also makes 0.8 s with TLS, and keeps ten checks a second. But a node whose handshakes all take over 100 ms then never counts as up.

**Wrong guesses.** A reset, a reused connection and a chunked body were each expected to defeat the resend. None did.
The first TLS test passed on the faulty configuration, since a node that is already down cannot be cut off again.

**Left.** If HAProxy dies, or all its copies of a drop fail, Iceberg 1.10 can still be told 404. A chunked body of over 128 KB with 12 KB of headers
is taken to fit, so at a silent node it gets a 502 instead of waiting.

## Second reading

| Change | Verdict |
| --- | --- |
| `HaProxyResendTest` with a patience of a minute | As strict. Its cases and counts were the same, and `HaProxySilenceTest` covers silence |
| The generator's `Balancer` | It was kinder: it rescued large and keyless changes. Mended. It still has no second hop, keeps a worker on one node, and checks as often with TLS as without. It is harsher in resending neither a 503 nor a reset |
| `OperatorFaults` | It was looser: a node has no weight for a while after a short pause, which passed for a long outage. Mended. A slow fault still counts on one failed check anywhere in its time |

## Older scripts that no longer set themselves up

Each property holds in an adapted copy. At 70c53e48, with clock jumps believed, 14 of the 18 scripts on deletion hold as they are, and three more when adapted.
The last is the encrypted table's, whose check of deletion holds.

| Script's subject | Why it stopped | Adaptation |
| --- | --- | --- |
| A drop on a lagging node | It freezes one voter and at once kills the others. Since commits need no marks, those rightly wait for the third | 8 s between the two |
| Another table's statistics; two spellings of a file | They wait for a purge to delete some file. A purge now spares all of a shared directory | They wait for the purge's line in the log |
| `REFUSED` and then landed, in two programs | They need the first attempt to lose to an append. A validated commit now lands | `validateWith` makes it strict |

Three others still fail. The manual states two: an encrypted Flink commit's rerun (limits.md) and an overwritten manifest (security.md).
The third is the script's mistake. The catalog refuses to make a partition column a string, as commits.md says, and the script then filters the `long` column by a string.
