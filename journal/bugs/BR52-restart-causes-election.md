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

**Test.** `TroubledStartsTest.aFollowerThatRestartsOutOfTheOthersReachCausesNoElection`. The fork has none: it needs two elections to end in the same term, which a test cannot force on a busy machine.
