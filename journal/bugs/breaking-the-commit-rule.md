# Trying to break the commit rule

A model that wrote none of [committing without marks](../commit-without-marks.md) read the code against [the five steps](../commit-rule-model.md),
and then broke real processes under load. No commit was lost or doubled. It found one cause of staying down, which is fixed.

## What broke: waiting for a log that cannot lead

A voter with an unclosed note took the longest log of all that answered as its floor. A voter answers before it has read its marks, and does not
stand for election until it has. So if the voter with the longest log came back unable to read storage, nobody could be elected.

| Case | Before | Now |
| --- | --- | --- |
| After a power cut | The other two said "catching up" for ever. `trust-disk` was refused, because they had a floor | They name the voter and the command, which works until a witness or a leader answers |
| Beside a trusted voter that kept running | The same, though the rule asks only for that voter's log | A log whose voter has not read its marks does not count |

In the first case the wait itself is right, since the longer log may hold the only copy of a commit. The model could not show either, as it checks only safety.

I rejected taking the witness's log alone. After `trust-disk` on a disk that did go back, the other logs can still save a commit among five voters.

`theOperatorCanTrustADiskThatWaitsForALongerLogWhoseVoterCannotLead` needs both changes. A test of the second case by itself failed before the fix and passed after it.
I did not keep it, because it had to append to a leader that was cut off before that one stepped down.

## What held

Three runs had three voters and slow blobs (25 ms median, 150 ms p99), and a checker judged their 254,000 recorded requests. The last came after the fix. Outside the mixed
cluster, each fault began with every voter vouching.

| Fault | Times | Outcome |
| --- | --- | --- |
| Two are killed within 0.2 s, and only one returns | 6 | Service after 3.1 to 5.5 s, without an operator |
| The leader, two or all are killed, and return | 7 | Service resumes |
| The same for all, with 30% of storage's requests failing | 1 | Service after 5.7 s |
| Two are killed while the third is paused, and one returns | 2 | It waits, and serves once the third wakes |
| All are killed, and two disks go back in place by 50 to 150 ms | 4 | The two never served alone. Twice the third's return was enough. Twice their marks showed the loss, and they asked for a salvage |
| All are killed, and two return | 3 | They waited for `trust-disk`, except in the mixed cluster, which needs none |
| Storage fails, once with the leader's death. The leader is paused or cut off | 4 | Service resumes |
| A node of 6335daf is upgraded, between such faults | 3 | Nobody vouched until the last one |

The checker's model is that of 6335daf, and it objected 13 times. Twelve concern the newer answer "cannot tell". One was a skipped epoch that landed once, on a branch without its
writer's highest run, as the rule for reruns now allows.

- **Takeovers** of three vouching voters, under changes that need no files: the last acknowledgment came 2.3 s into the takeover's 32 s. A cluster that was paused throughout acknowledged nothing when it woke. All nodes halted.
- **Five voters,** after the fix and with fast blobs, kept every promise in `./waybill faults --nodes 5 --faults 6 --only KILL_MAJORITY,KILL_ALL,MAJORITY_ROLLED_BACK,WITNESS_ROLLED_BACK,REPLACE_MEMBER,FREEZE`.

## Wrong guesses

- A start now needs some 200 reads to succeed together, so I expected failing storage to keep it down. The client's retries were enough at 30%. I tried no higher rate.
- I expected salvage to drop a commit that has no mark. By reading, it keeps the whole log unless a term's end is noted.
- Replies that overtake each other with different notes only restart the leader's count, by reading.

## Not tried

A change of voters at the moment of a power cut, several warehouse locations, and a real bucket. Random timing is unlikely to meet the model's four holes, so for those this adds only a reading of the code.
