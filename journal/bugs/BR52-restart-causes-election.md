# BR52: a follower's restart can cause an election

**Open** in part, rank 3.

**Found by** models, in [the check of nodes](../outside-check-of-nodes.md) and in tests of forked histories.

**How it showed.**

- A follower that restarted out of the other follower's reach deposed a healthy leader. Reads stopped for 0.5 s.
- After a fork within one term, the node that returned won an election in five runs of seven. The two that had been serving halted in its place. Nothing wrong was served.
- The model of the commit rule does not cover a vote that is forgotten during a change of voters.

**Cause.** A restarted voter that hears too few others [skips every reserved term](forgotten-vote.md), and the others take its term. Which side of a fork halts depends on which leads.

**Fix of the first.** The voter asks the leader to fetch the profiles that it cannot (`Survey.widenedByLeader`). It has the same witnesses as before, so the rule and its model stand.
Following without voting would have needed a new rule. A leader of an earlier release refuses the request, and the voter skips as it did.

**Fix of the second.** The leader itself had granted the returning node's pre-vote. JRaft dates a leader's lease by the most silent voter that it counts as alive, and one that was elected beside a dead voter
counts it so for six timeouts. A leader that a majority has answered within one timeout now refuses (`RaftAnswers.unlessLeading`), and its next heartbeat halts the returning node.
If the others have no leader just then, neither side is serving, and either can win.

**Test.** `TroubledStartsTest.aFollowerThatRestartsOutOfTheOthersReachCausesNoElection` and `aLeaderWithAMajorityDoesNotInviteAReturningNodeToStand`.
