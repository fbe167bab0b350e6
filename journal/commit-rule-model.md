# A model of committing without marks

## The problem

At 6335daf every command waits until a majority of the voters has written a mark of it to storage. With slow blobs (25 ms median,
150 ms p99) and 0.4 of the peak, that takes the commit's p50 from 164 to 272 ms. Dropping the wait whenever all voters have synced
is one line, but then two disks that go back by a moment elect a leader without the third, and lose a commit that the third still holds.

The aim: **while any disk still holds an acknowledged commit, the cluster never serves without it.**

## The first candidate

A voter's sync counts without a mark only under a numbered opening note that it has stored. When it stops, it stores a closing mark with
that number, which covers all that it has synced. One that restarts unclosed neither votes nor closes until it has a floor from a
trusted voter, or from all.

`ledger/model/commit-rule.pml` models this in Promela, with rollbacks, late writes to storage and a change of voters. **As stated, the
candidate fails in four ways.** Each was first suspected on paper while the model was written, and spin then gave the counterexample.

| Hole | How a voter comes to be trusted without an entry that it helped to commit | What closes it |
| --- | --- | --- |
| `CLOSED_WITNESS` | B syncs the entry, and restarts without it. It takes its floor from C, to whom the entry is still on its way. C then syncs it, and the leader counts B's old reply | A witness answers only while it is not vouching |
| `NOTE_KNOWN_FIRST` | The same, but C had closed, and opens a new note before it syncs | An entry counts only the notes that the leader knew when it appended that entry |
| `MARK_OF_THE_CHANGE` | B goes back to before a change of voters, and takes its floor from a voter that was removed | Every voter first marks the last change of voters, or the term's first entry if that is later |
| `SINGLE_MOMENT` | B asks all the others in turn. The entry reaches one that has answered, and then the last holder goes back and answers | The answers must describe one moment: ask twice, and require that nobody has restarted or changed its log between |

One such voter loses nothing yet. But it is now a trusted witness, so the next voter that goes back takes a floor from it, and those two elect.

## The rule that holds

1. An entry commits when a majority has synced and marked it, or when every voter has synced it under an opening note.
2. A trusted voter may open. It stores note n + 1, where n is the highest that it knows to be stored, and vouches only once storage has confirmed that.
3. Each reply to the leader names the note that it was given under. The leader counts it for entries that it appended after it had heard
   all the voters' present notes, and all their marks of this term and this set of voters.
4. To close, a voter first stops vouching. Then it stores a closing mark with the note's number and the end of its log. It may open again without waiting for that.
5. A voter that restarts with its highest note unclosed does not follow, vote or close until it has a floor. That is the log of a trusted voter
   that is not vouching, or the longest log of all voters at one moment. If its disk is also behind a mark, the disk guard's stricter rule applies.

A note has no content. I first wanted it to name the voters, but two lives of a node can send the same number, and the earlier write may land last.

[Committing without marks](commit-without-marks.md) says how this was built, and has one later change to the model.

## What was searched

`ledger/model/check` takes 14 s and 50 s of CPU, and `--deep` adds the last three rows. Each search is exhaustive within its bounds,
which count over all nodes. Any restart may take the disk back.

| Voters | Restarts | Reopenings | Late writes | Entry marked too | States | Result |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 4 | 2 | 2 | yes | 34,014 | Holds |
| 3 | 3 | 1 | 0 | yes | 1,566,499 | Holds |
| 3 | 2 | 1 | 1 | no | 1,235,719 | Holds |
| 5 | 2 | 0 | 0 | no | 3,767,274 | Holds |
| 3, one of them replaced | 2 | 0 | 0 | no | 1,269,353 | Holds |
| 3 | 5 | 1 | 0 | yes | 3,782,898 | Holds |
| 3 | 3 | 2 | 1 | no | 16,746,737 | Holds |
| 3 | 2 | 2 | 2 | no | 27,651,384 | Holds |

With three restarts and one reopening, five voters ran out of 8 GB after 83 million states without a counterexample, and the replaced voter did not finish either.

Eight more searches each take one part of the rule out, and must fail: the four above, opening notes altogether (the one-line change),
the floor before closing, the synced entries in a closing mark, and the numbers (a late closing then closes a later note).

## What failed

The first model had votes, and split every write into sending, landing and hearing. It found not even the one-line change's hole in a minute.
Checking a stronger property removed the votes: nobody whom the leader counted is ever free to vote against the entry. Then bounds for each node still
passed 22 million states, and bounds over all nodes brought that under 4 million.

## What the model leaves out

- **Progress.** It checks safety only. After a power cut, two voters of three wait for the third, which 6335daf does not. That is the price, and needs an operator's way out.
- **The takeover fence,** and voters of 6335daf, which never open and so keep the leader on marks.
- **A disk that forgets a vote and nothing else.** The model assumes Raft's elections. By reading, a voter that voted in a later term, goes back to just before that and is
  trusted could help the former leader to commit with marks, under 6335daf's rule too. Both leaders would have to be paused through its restart. `ForgottenVoteTest` has since shown it, with a long election timeout in place of the pauses:
  the former leader acknowledged a command, and when the later one was heard again, both holders halted as forked. It needed less than two pauses, and [has since been closed, with a model of its own](bugs/forgotten-vote.md).
