# An outside check of zones, the console and deployment

A model that had written none of them listed what the manual promises, and tried each on real processes at a light load. The machine's load average was about 100, and each result is one run.
No commit was lost or doubled. It found three bugs in the product and one in the fault run.

## Zones

| Promise | Tried on six nodes in three zones | Result |
| --- | --- | --- |
| A cluster goes on through the loss of a zone | `faults --nodes 6 --zones 3 --seed 53 --rate 50 --faults 12`, with `--only` the three zone faults, `REPLACE_MEMBER`, `BROKEN_LINK` and `ONE_WAY_PARTITION` | [Failed through the run's own mistake](#the-fault-run-crowded-the-voters). With that mended, the same seed kept all 15 promises |
| Zones count once the last node of 6335daf has gone | A rolling upgrade under that release's generator at 32 commits a second and six of its Python writers. A zone was killed while one old node was left. Afterwards a node, its whole zone, and then another zone frozen | Held. No promise was broken, all 995 Python appends were there once, and the six hashes agreed. One unaided stock append gave up on an I/O error |
| A node takes a new zone at its next start, and the status warns | A voter moved into another's zone, and a node that lost its setting | Both warnings came. `member replace` spread the voters again |
| A zone's name is checked | `..` and 63 characters that start with `-`; a space, `ö`, `<b>`, `/`, a line break and 64 characters | The first two worked. The rest stopped the node with status 2 before it made its directory |
| One command replaces a voter | A live, a frozen and a dead one, under 1,227 appends | **Failed** [in two ways](#commands-went-to-a-node-that-could-not-help). No append was lost |
| Machines can be used again | A removed node under its old id; a wiped voter and a new node once no founder ran | Held |
| Both ceilings, and 40,000 commits a second on paper | Read | They are in [ceilings.md](ceilings.md). They are arithmetic, and nobody has measured the limit |

### Commands went to a node that could not help

With the frozen voter first in `--uri`, `member replace n1` waited out its question there, and then sent the change there too, where the default wait is an hour.
Once that node had been replaced and thawed, `member list` showed its stale members, and the next replacement failed with "No leader made the change".

Resending a change to the next node would not do, since a repeated removal is refused. So a command with several addresses now asks all for `/readyz` and starts at the first that is ready.
If none is, the order stays, which `cluster status` and `trust-disk` need without a majority.

`member replace n5 n6`, where both voted, also said "Replaced" and left two voters. It is now refused, unless the voters are even in number, as they are after a replacement that was cut short.

### The fault run crowded the voters

`REPLACE_MEMBER` dealt its new node the next zone in turn. After two of those, z2 had two of three voters, and `KILL_ZONE` demanded commits from a minority, which rightly refused.
The new node now joins the old one's zone. The seed's draws, the limits and the checks are as they were.

That run then waited for eleven minutes in `Load.stop`, until it was killed, presumably for clients that resend for half an hour. This is not mended.

## The lag rule

A node whose reads of the ledger took over 0.4 s, for 1.5 s, lost its tables however many others did too.

| Option | Verdict |
| --- | --- |
| Excuse all that do not serve when they are most | Nodes that answer pings and cannot reach the leader would keep their tables for ever |
| Leave slowness to the weights | A dry run never waits for the leader, so it would miss one slow link to it |
| Tell late reads from none, and excuse the late while they have half of the weight | Built first. It rested on a wrong guess, that overloaded nodes lag together |
| **The same, but count all that have lagged in the last 30 s** | Chosen. A node without any read then has 6 s, since an overloaded store may stall |

The logs of twelve overloaded nodes on separate machines corrected the guess. Mostly one to four were out, for about a second each, and eleven had a turn within 25 s.
Each node's own log agreed with the leader's on those times, so the cause was lag and not missed pings.

The new state travels as `WAITING` and a flag, which 6335daf ignores. The cost is that a broken link to the leader holds tables for 6 s, not 2, in the half minute after an overload.
The rule has tests on mock nodes, and was in the second fault run above. **It has not met a real overload.**

## Adding and removing a node

Four nodes with 12 million keys took 200 appends a second on twelve cores of their own, over a loopback limited to 1 Gbit/s. The disk was shared with other work. The generator removed the non-voter, and added it 23 s later.

| Commit p99, ms | Before the removal | Its first 3 s | Before the addition | The next four windows of 5 s |
| --- | --- | --- | --- | --- |
| Slow blobs | 255 | 302 | 228 | 236, 252, 263, 239 |
| Fast blobs | 42 | 101 | 27 | 54, 43, 36, 71 |
| Fast blobs, and pieces of 256 KB in place of 2 MB | 28 | 103 | 31, and then 236 | 33, 76, 84, 119 |

With slow blobs, for which the target is set, both stay within 1.2 times. **With fast blobs an addition still costs 2.6 times, and a removal 2.4.**

The copy is not the only cause. Its three seconds had a p50 of 30 ms and a p99 of 58, and small pieces brought those to 12 and 35. But the worst window came 15 s later in both runs, probably as the cold node took its tables.
Small pieces would also hold a copy under 128 MB a second at a round trip of 2 ms, which is [just what three times the peak needs](zones.md#a-new-nodes-copy). So they were left out. The change was one line, a lower count in `FilePrefetch.get`.
In that run one table also waited 3.8 s, which is unexplained.

## The platform through a leader's kill

Three nodes with TLS and authentication ran on MinIO, once with `sts` and once with `signing`. The writer and both followers began at the leader.

| | Seen |
| --- | --- |
| Vended keys | 201 appends, each there once, the slowest in 0.4 s. After the kill a reader could not write, and neither it nor a writer reached another table, even from one with `*?${x}"` in its name |
| Remote signing | The same with 124 appends. One took 6 s, perhaps behind a scan of 9 s in the same Python process. Malformed requests got 400 and forbidden ones 403, though a header whose value is a number got 200 |
| Groups and creators | The creator renamed and dropped its table, and another member of its group could not drop it. An appender could not delete. Leaving the group ended access at once |
| Events | The command and the Python follower each had every append once and in order. The command's had none from a namespace that it could not read. `table history` named who dropped a column |
| The console, in Chromium | "Failed" at the dead node, and "Partial" with "2 of 3" at another. A key's page linked both tables of a transaction, and a name with HTML stayed text |
| Certificates | PKCS#1 loaded before the kill and SEC1 after it. A stranger's key, half a file and Ed25519 were refused, with the reason in the log, and the killed node came back |

Two messages are poor and were left: a load of several tables with an empty body "does not name what it changes", and a table's page without a name says "undefined.undefined".

## The image

Debian's buildah 1.28 built the Containerfile unchanged, without root, on a base made with debootstrap and jlink. The image has the stated user, ports and entry point.
It was not run: crun refused this machine's hybrid cgroups.
