# Cuts that let heartbeats through

## The problem

Heartbeats are small, and use only the leader's connections. Proposals and entries are large, and half of them use the followers' connections.
So a firewall or a wrong MTU could stop every commit while the leader kept its place ([BR47](bugs/BR47-half-cut-leader.md)).
Any cure must leave the leader alone under overload and slow storage, where an election only adds work.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Verdict |
| --- | --- |
| A leader resigns when its log stands still, or a follower gives up when its proposals stay undecided | Slow storage, slow disks and a full leader look the same. An idle cluster shows nothing. And the old leader has the longest log, so it wins again, unless it is banned for a time, after which the outage recurs |
| Send proposals back over the leader's connection | Mends the firewall alone |
| Pad the heartbeats | Mends one direction of the MTU, and costs 22 large messages a second for each follower |
| Probe on the log's connection | The probe waits behind megabytes of entries, so a slow link looks cut |
| Probe on the heartbeats' connection | A lost probe stops the heartbeats behind it, even where that leader is the only one to be had |
| **Large echoes on a connection of their own** | Chosen. They test what a decision needs of the network, in both directions and from both ends, and nothing else. They also show when the fault ends |

## Why a majority that can talk then serves

Take a majority with no cut among its members. Each has a majority without any peer that is cut from it or from a majority, and so refuses such a peer's heartbeats and ballots.
A leader needs the answers of one of them. So a leader that stays is not cut from a majority, and can commit.

## Wrong guesses

- I first shunned only peers that were cut from the node itself. Among five voters, a leader then stayed on through one sound follower and one that had nobody else and got no entries.
  The answer to an echo now says whether its sender is cut from a majority. `aSoundFollowerLeavesALeaderThatIsCutFromTheRest` failed until then.
- Shunning such a peer altogether would strand a node whose old log names only voters that have left. So it is only kept from leading.

## What is left

- A node counts any voter that returns echoes towards its majority, even one whose disk is not trusted yet.
- Loss of a share of the packets, or a narrow link, is no cut while an echo returns every 3 s.
- Echoes now [follow the traffic](bugs/echoes-fill-a-narrow-network.md), so an idle link is fully tested only every 30 s.
- A limit of over 10 kB on packets is noticed only once a message that large has been sent between the two nodes.
