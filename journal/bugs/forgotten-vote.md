# A disk that forgets only a vote

Open. `ForgottenVoteTest` is expected to fail. The commit in it goes by marks, so `raft.mark-every-commit` does not help, and by reading 6335daf has it too.

## What happens

A leads term 1 and is cut off. C votes for B, which appends the first entry of term 2. Before C has marked that entry, its disk goes back in place to just before the vote. It reaches all its marks, so it is trusted.
It follows A again, and those two commit a command with marks. When B is heard again, its log has the later term, and replaces the command. In the one run that I followed to its end, A and C had both applied it,
and halted as forked. By reading, C would follow B if it had not yet learnt of the commit, and B and C would then serve without it.

I first thought that both leaders must be paused. By reading, B may as well crash, since its entry is on its disk. A need not be paused either: if C voted in term 2 and then for B in term 3,
and forgets both, then A and C can elect A in term 2. What it takes is one rollback in place across a vote, within the few tens of milliseconds before that voter marks the new term,
while the winner goes away and the third voter has heard of neither.

## What would close it

| Rule | Why not |
| --- | --- |
| A restarted voter asks all the others for their terms | It cannot tell B from a voter that is simply dead. So a restart of one node while another is down would stop service |
| A restarted voter moves on by one term | It may have forgotten more than one. And each restart would cost an election |
| A leader steps down after any pause | Closes only the first variant |
| A new leader waits for marks before it sends anything | Too late. Its first entry is on its own disk, and wins a later election |
| **A candidate stores its term, and a starting voter reads the highest such term and spends its vote there** | This one works, by reasoning only. See below |

The last adds one write to an election. It can overlap the first round of votes, as long as it ends before `Poll` asks for the second time, so about 25 ms with slow storage and 150 ms at the 99th percentile.
What stops it is that no leader could then be elected while storage is down. Today reads outlast such an outage through an election, and `StorageOutageTest` requires that. Skipping the write after a timeout would keep that,
and leave the hole open only for elections during an outage. Either way the model has no votes, so it would have to gain them first. Neither has been built.
