# Claims, for storage that a cluster's epoch does not cover

## The problem

[Epochs](epochs.md) decide who holds the locations in the nodes' settings. A team's warehouse is named by the ledger instead, so every restored copy has it, keys included.
0.6.0 tied it to its *home*, the first location at its creation, and compared that by name. A tester, a model, restored a staging copy with the home's bucket mapped to a copy.
The names matched, the epoch went to the copy, and the live cluster ran on. One key landed on both, and the copy deleted the live table's data file and manifest, in 3 of 3 runs.
A replica of the same name on another endpoint did the same, and `--adopt` stopped nobody.

## The decision

The storage that is written decides. Each such location has claims of its own, and belongs to the cluster with the highest (`LocationClaim`). Only the chosen options were built.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Is the home's real address enough? | No. It only says who may inherit | Comparing endpoint and bucket, with no claim: an adoption would still stop nobody, and a restore from before an adoption would write beside the adopter |
| Who asks, and when? | A node lists the claims when a request or a deletion needs them, and again after 10 s of use | A lease on every location, each second, as for the home. That was why 0.6.0 rejected claims: 10,000 idle warehouses would cost 10,000 requests a second on each node. Background work goes by a row instead, until it deletes |
| Epochs' names, notices and ends? | One listing, and no other file | Those serve nodes that cannot list, and halt whole nodes. Creating a warehouse lists already, and a lost warehouse must not halt the others |
| What of a node that is paused between its check and its commit? | It asks again before it answers | A condition in the log: the voters know nothing of the location. The commit may land in the old cluster's ledger, but nobody is told so |
| Does a restore claim? | Only where its epoch has already stopped the holder: the same address of the home, and the same store | Never: every restore would leave all teams without service. Always: that is the bug, with the loser changed |
| Does a promotion? | Yes, from its forebears, and only claims older than itself | It has fenced them or has the operator's word. Without the limit it took the location back after the operator had gone back |
| What does an adoption do about keys? | It widens the cluster's gap, as a takeover does. Keys from fast clocks are listed in the location, since the adopter lacks the old home | A gap for each warehouse: one more condition in every commit, for a rare command |
| Which locations may be claimed at an upgrade? | Those that 0.6.0 would have served, once the last member has format 5 | Earlier: a claim tells an adopter that the holder will see the next one |
| And the first warehouse's further locations? | A restore that shares one, but not the old first location, needs the operator's word | A lease for each, asked by each table's commits. It would not stop a cluster that an old backup does not name, and a copy would still halt the live cluster, whose signs of life are only in its home |

## A home that moves

An operator may put another location first. Marks and claims stay where they were, so [an earlier home passed for the present one](bugs/earlier-home-passes-for-the-first.md).
The rows now have each member's first location, and count a *move* whenever the set of those changes. Whatever is left in storage names its move, and only the highest counts. Only the chosen options were built.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where does a restore learn of the last home? | From a note in each of the cluster's locations (`HomeNote`) | From its rows: a backup may be older than the move. From the age of the marks: that does not tell a cluster that has moved from one that has died |
| A note that says "moved", or one that names the home? | It names the home, and the place where it was left | "Moved" must be deleted at a move back, and a late write brings it back. Without its own place, a copy of all buckets would be refused for its original's notes |
| Whose notes count? | Those of each cluster that the claim would halt, unless a notice beside its own note says that it is replaced | Only the forebears': a successor that lives elsewhere is not in an old backup. Everyone's: an independent catalog that shares a further location would stop every restore |
| Does a node wait for its notes? | No. It tries again every 5 s | Waiting: a further location that is down would stop the catalog at each start |
| How does a team's location hear of a move? | By another claim with the *same* number and the new move. The node lists again before it serves | A higher number, as the tester suggested: if it landed late, it would take the location back from an adopter that had finished its wait |
| And one that nobody uses? | Its tenure is an open question until it has the last move, so background work asks | Waiting for a request: an idle warehouse would go to a copy |
| What while the nodes are restarted one by one? | The cluster has two homes. A restore needs both, and nobody inherits a team's location | The last one declared: a majority may still ask the earlier |
| Does this replace the rule for promotions, `wasPromotedOver`? | No. A promotion stops a cluster whose home it does not share, so homes cannot tell which | |

| Case | Outcome |
| --- | --- |
| A node dies between the row and its notes or claims | It or another writes them later. It serves no team's warehouse before that one's claim |
| It dies between the notes of two locations | One without a note of its own counts as not reached, so a restore may need the operator's word |
| It dies between a claim and its tenure | The question stays open, and is asked again |
| An heir claims while the holder tells of its move | Each writes and then lists, so at least one yields. If both do, the warehouse needs `--adopt` |
| A drill | Records no home, and leaves no note. Its takeover is checked as a restore is |
| A cluster that is gone back to | Its takeover is checked against its successor's notes |
| A standby whose settings lack the last home | Its status says that it cannot fence, and the promotion needs the operator's word. The new cluster still leaves its notice where it can |
| A cluster of 0.6.0 | Its members are not in the row and leave no notes. Each is recorded as it is upgraded |

The first version left notes only in the locations of the settings. A home that was replaced in one step then got none, and a standby that still named it believed that it could fence.
Now each node also tries every former location once, at its start and at each move, and writes only where it finds the cluster's marks.

What is left: nodes that lose their way to the old home in the same restart, as by a new endpoint or mapping, cannot leave a note there. A restore there halts nobody, and inherits no warehouse that has heard of the move.
But if its backup is from before the move, it passes for a successor to its mirrors. A standby that still follows that place believes that it can fence, though its archive ends at the move unless that lies elsewhere. A move under 0.6.0 is unknown until the upgrade.

### What shows that a cluster has run, or was replaced

A tester, a model, then found [two more cases](bugs/successor-in-a-new-home-is-overlooked.md) in which evidence was read in the wrong place. `HomeNotes` now has one rule for restores, takeovers and promotions:
a note shows that its cluster has run and that the location was its own, and a notice counts only beside such a note. Only the chosen options were built.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Is a claim alone a successor? | In the old region, yes. It needs the operator's word unless it is replaced | In the replica too: a promotion that failed leaves one there, and must run again. In neither: a cluster of 0.6.0 leaves no notes, and a restored one may be about to start |
| Whose notices count? | Any other cluster's | The asker's own: a promoted cluster leaves them wherever it can, and would then call everyone fenced |
| Whom does an owed fence stop? | Those in its row. The promoted cluster itself also stops the followed cluster's successors, unless either region has its own notice | Everyone with a claim: the fence can be owed for good, and would halt each later cluster in that region. The successors, whoever holds the row: [it travels in backups](bugs/old-debt-halts-production.md) |
| From whom does a promotion inherit, in a line with a copy? | The copy, and the cluster that it followed | Taking a backup of 0.6.0 for no copy: its rows cannot tell, and staging would take a live warehouse |

## Wrong guesses

- **The same address was first taken for the same storage.** But `http://minio:9000`, or a directory, is another place on another network, while a team's own endpoint is not. A heartbeat in each location would tell whether the
  holder still runs, at a write every few seconds for each idle warehouse. Instead a restore inherits only what lies in its home's own store, where both are copies or neither is.
- **Two clusters with one address would have taken turns for ever,** each inheriting without a wait. A cluster now decides once in an epoch, and records the answer.
- **Numbers first counted from one.** A replica may get the old cluster's claim after the promotion's, and the two would tie. A number is now at least the ledger's time.
- **A promotion was first taken to have stopped every forebear.** A tester, a model, promoted a staging copy's standby, which took a team's warehouse from the live cluster at once. Twelve keys got 200 from both.
  The live cluster is a forebear of each of its copies. After a copy, a promotion now inherits only that copy's own claims, so a second promotion in such a line needs `--adopt`. `aCopysPromotionInheritsOnlyWhatTheCopyHeld` shows it.
- **A drill's permission was first kept as a lease.** It would have lasted 30 s into its takeover.

## Costs

- A request to a further warehouse reads two clocks and a flag, up to three times. The first warehouse pays nothing, and `CommitCostTest` is unchanged.
- A key that is dated over 2 s ahead waits for a write to the location, beside the one to the home.
- A warehouse in use costs each node one listing in 10 s. The first request after 30 idle seconds waits for one.
- If a team's storage is silent for 30 s, its loads and look-ups of keys get 503 too. Listings and drops wait up to 3 s, and go on.
- After a restore, each warehouse with an endpoint of its own needs `--adopt`, which takes 35 s.
