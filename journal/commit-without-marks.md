# Committing without marks

## The problem

At 6335daf every command waited for a majority's marks in storage, each voter with one write in flight, so for one and a half writes.
[The model](commit-rule-model.md) found a rule that needs none while every voter is healthy. This page is about building it.
It was the default at 60f72f1d, and [is now off](bugs/BR43-every-disk-goes-back.md).

## Where each step of the rule is

| Step | Code | Test |
| --- | --- | --- |
| Two ways to commit | `CommitGate` | `CommitGateTest` |
| Opening and closing | `Vouching`, `Notes` | `UnmarkedCommitTest`, `NotesTest` |
| A reply names its note, and counts only if the leader knew that note at the append | `ExtraField.NOTE`, `Vouches` | `aSyncUnderANoteThatWasOpenedAfterTheAppendDoesNotCount` |
| Every voter first marks the term and the voters | `CommitGate.basis` | `vouchesCountAfterAChangeOfVotersOnlyOnceEveryVoterHasMarkedIt` |
| A floor from a voter that is not vouching | `Profile.witness` | `aVoterThatStillVouchesGivesNoFloorUntilItHasStopped` |
| A floor from all voters at one moment | `Survey.repeats` | `SurveyTest` only. I found no way to hold four restarts open inside one survey |
| The takeover fence | `Vouching.isAble` | `threeReplacedVotersThatNeedNoMarksCommitNothingWithoutWordFromStorage` |

## Decisions

**The leader says when to open.** Only it sees that every voter is there, able and keeping up. Its heartbeats carry the wish, which lapses after an election timeout,
so a voter closes by itself when the leader goes. A voter of 6335daf sends no note, which reads as "unable", so in a mixed cluster nobody opens. The switch
`raft.mark-every-commit` works the same way, and so one voter with it is enough.

**A sole voter stays on marks.** The model allows it to vouch, but then any rollback of its one disk by a moment would go unnoticed.

**A closing mark is no floor.** It covers entries that were synced and may never be committed. As a floor it would deadlock two voters: the leader closes with one entry more than
its follower, loses its disk, and then refuses to elect the only log that is left. It would also mislead salvage, which takes marks for proof of a commit. So it only shows that
a disk went back. A start also reads only the closing of its highest note, and two lives can overwrite that one. I changed the model for both, and all 13 searches gave the same verdicts
(three voters with three restarts: 2,166,456 states; five voters: 3,881,150).

**Replies carry a random token, not the note's number.** Each warehouse location numbers its notes from 1, so a node that restarts with another first location could repeat a number.

**Notes are found without listing,** as [marks now are too](marks-in-a-versioned-bucket.md). A listing can miss a file, and on a versioned bucket it crawls over every deleted one. One overwritten key will not do either, since a late write
would turn "open" back into "closed". Notes are numbered without gaps, so a binary search by reads finds the highest. Keeping all would leave up to 17,000 files a day. But the search only ever
reads the powers of two and the prefixes of the highest number, so each opening deletes on average one note that has left that path, and 2 log n remain.

**How long to wait for the last voter.** Starting marks as soon as a majority has synced would write them for nearly every entry, since a majority always comes first. A fixed wait would
add itself to every commit beside a slow voter. So the gate waits 10 ms once, and while the last entry that it timed was late, marks start at once and race that voter. Ticks keep that timing fresh when
commands are rare. I rejected "start at once for a second after marks have won": with fast storage they keep winning, and the cluster never leaves them. That was by reasoning, not by a run.

**Overlap is paced.** A busy leader appends up to 500 rounds a second, and a mark for each would be 1,000 requests a second for each voter, with the deletions. One every 10 ms adds 5 ms on average.

## What it gains

This change alone, against its parent, in turn on an otherwise idle machine with 32 AMD EPYC vCPUs. The load is the peak's mix with slow blobs (25 ms median, 150 ms p99) at
`--scale 0.4 --rehearse 15`, cut to 48 s with 10 s of warm-up and no existing keys. The leader is killed at 36 s and returns at 46 s. No run was void or broke a promise.
The host withheld CPU in the first pair: 214 s from the parent, where two commits gave up, and 21 s from the change.

| | Before | After |
| --- | --- | --- |
| Healthy: commit p50, ms | 690; 285; 287 | 197; 170; 171 |
| Append p99 of our client, worst group | 17,744; 585; 689 | 1,155; 360; 410 |
| The same for stock clients | 8,708; 855; 836 | 1,434; 702; 706 |
| With a voter out: commit p50 | 471; 351; 304 | 237; 238; 239 |
| Append p99 of our client | 1,075; 772; 684 | 557; 570; 566 |
| The same for stock clients | 1,874; 1,143; 1,009 | 919; 1,069; 985 |
| Longest gap between commits, ms | 1,374; 448; 361 | 324; 432; 400 |
| Nodes' CPU, cores | 12.7; 11.7; 11.0 | 12.4; 12.2; 12.5 |

The healthy p50 is within 8 ms of what dropping the wait outright gave in earlier runs (162 to 164). The gain with a voter out is the overlap's. CPU was higher in both undisturbed pairs, by 0.5 and 1.5 cores,
and I did not find out why. One guess is that commits which no longer wait together are applied and read in smaller batches.

## What it costs

- After a power cut of a busy cluster, a majority is no longer enough. It takes all voters, or `waybill cluster trust-disk`. That includes a third voter whose log no longer opens: it may be
  the only holder, so it is not set aside until the others serve.
- A rollback of every disk by less than the background mark's age goes unnoticed. A voter stops vouching when that age reaches 3 s.
- For those 3 s, changes without files commit while storage is down.

`raft.mark-every-commit=true` buys all three back.

## A wrong guess

I expected dozens of the ledger's tests to fail. Two of 273 did, because a test's first command commits with marks, and most tests are over before the notes are open. So the suite said little about the
new rule, and several tests passed by luck of timing. To find those I ran it once more with every cluster made to vouch before its test began.
Six failed then, all tests that send no command before their crash and so never vouch by themselves.
