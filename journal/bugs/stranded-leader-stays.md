# A leader that was cut in part stayed through a voter without storage

- **Found by** a tester of the cluster, a model.
- **Showed:** of five voters, the leader was cut from two and a third had no storage. Nothing committed in 3 of 3 runs of 40 to 50 s, though three sound voters reached each other.
- **Cause:** heartbeats and echoes decided who leads, and neither said whether a voter could write the mark that a commit needs.
- **The kind:** a voter that can only read storage, or that is catching up on a wiped disk, held the leader in place too. With three voters it took one without storage and a cut between the other two,
  whichever of them led, since a leader without storage handed over to one of the two.
- **Fix:** a stranded leader [hands over](../partial-cuts.md#a-leader-that-reaches-too-few-voters-with-storage), and no leader that can commit hands over to one that could not.
- **Tests:** the six cases of `StrandedLeaderTest` each waited 30 s in vain without the fix.
