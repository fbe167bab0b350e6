# A disk that forgets only a vote

Closed by reserving terms in storage (`ReservedTerms`, `TermRecovery`, `ForgottenVoteTest`). The lost commit went by marks, so `raft.mark-every-commit` did not help, and by reading 6335daf has the bug too.

## What happened

A leads term 1 and is cut off. C votes for B, which appends the first entry of term 2. Before C has marked that entry, its disk goes back in place to just before the vote. It reaches all its marks, so it is trusted.
It follows A again, and those two commit a command with marks. When B is heard again, its log has the later term, and replaces the command. In the one run that I followed to its end, A and C had both applied it,
and halted as forked. By reading, C would follow B if it had not yet learnt of the commit, and B and C would then serve without it.

I first thought that both leaders must be paused. By reading, B may as well crash, since its entry is on its disk. A need not be paused either: if C voted in term 2 and then for B in term 3,
and forgets both, then A and C can elect A in term 2. What it takes is one rollback in place across a vote, within the few tens of milliseconds before that voter marks the new term,
while the winner goes away and the third voter has heard of neither.

## The options

| Rule | Why not |
| --- | --- |
| A restarted voter asks all the others for their terms | It cannot tell B from a voter that is simply dead. So a restart of one node while another is down would stop service |
| A restarted voter moves on by one term | It may have forgotten more than one. And each restart would cost an election |
| A leader steps down after any pause | Closes only the first variant |
| A new leader waits for marks before it sends anything | Too late. Its first entry is on its own disk, and wins a later election |
| A candidate stores its term before it wins | One write in every failover, 150 ms at the 99th percentile, and no leader while storage is down |
| The winner's first entry waits for the stored term | A leader without that entry does not know what is committed, so reads stop all the same |
| A candidate stores its term, or else has every voter's vote | Two disks that forget an election during an outage bring the hole back |
| **Terms are reserved in storage ahead of need, and a restarted voter that cannot ask enough others skips all of them** | Chosen |

The chosen rule joins the first two, each of which mends the other. A bound in storage says how far to move on, as a timestamp oracle's does after a crash. And the voter asks first.
The trusted voters that overlap every majority are, for three or five, exactly a majority without the asker. So either they are there and know the term, or there is no leader to unseat. An election touches no storage, and 500 of them fit in one outage.

A skip is by whole blocks of 1,000, so term 3 becomes 1003. I first skipped to the bound itself, and then found that the benchmark and an alert count elections by the term.

## The model

`ledger/model/votes.pml` is a model of its own, because [votes had made the commit rule's too large to search](../commit-rule-model.md). It follows one election, and checks that no majority is free to stay in an earlier term while a disk holds the winner's entry.

| Voters | Restarts | Without | States | Result |
| --- | --- | --- | --- | --- |
| 3 | 8 | | 85,870 | Holds |
| 5 | 2 | | 955,613 | Holds |
| 5 | 3 | | 9,882,748 | Holds |
| 3 | 1 | Skipping, which is the bug | 396 | Fails |
| 3 | 1 | Waiting for the reservation | 1,106 | Fails |
| 3 | 1 | The overlap, so with one trusted witness | 421 | Fails |
| 5 | 2 | Repeated votes from one round | 31,677 | Fails |
| 5 | 2 | Repeated votes from the same life | 709,133 | Fails |

The last two are a second bug, in `Poll`, which I took for sound at first. It counted any vote that was repeated after some majority had voted. X votes and forgets, C votes twice and forgets, and Y votes twice.
B then wins while only B and Y know the term. Now a majority must have voted before the round in which it repeats, and a vote names the voter's life.

## What it costs

- A majority that restarts without the rest waits for five surveys, 0.5 to 2.5 s, and for one write. An ordinary restart and a failover wait for nothing more than a second survey at most.
- A node causes one election if it restarts while it reaches the leader and too few others, or after it has missed a change of voters.
- A node that restarts alone is not trusted until it hears from another. It could serve nothing before either.

## What is left out

- The model has fixed voters. For a change of voters the code fails safe: an intact node skips unless all who answer name the voters that its own log does. That is by reasoning only.
- That reasoning found a third bug. An empty or old disk took its term and its floor from the voters of the longest log that it saw. If that was a deposed leader's, and ended in an uncommitted removal of the winner, the winner was not asked.
  `anEmptiedDiskAlsoAsksTheVoterThatADeposedLeaderHasBegunToRemove` showed it. A profile now names the former voters too, and enough of both must answer. That is tested, but not modelled.
