# Finds that are open

Testers, who are models, showed each on real nodes. No fix was tried. The README names the tests.

| Found by | Showed | Cause | Idea |
| --- | --- | --- | --- |
| `t4-turns` | One request puts a run twice on a branch that it starts | `Repeats.record` compares additions under one branch name | Compare by parents |
| `t4-turns` | A commit to 260 idle branches gets 503 for ever. At a9b2637 it took 3.4 s | It wants every head's census at once, the table lists 256, and each missing one restarts the attempt | Take them in one pass, and refuse with 413 past the limit |
| `t4-last` | The rerun of a run that replaces main from a branch of its own discards later commits. Also at a9b2637 | `Repeats.earlier` looks only at the head of the addition's branch | Look at its destinations' heads too |
| `t4-last` | A published run that was rolled back gets 422. New with 1da778b | `Repeats.mayHaveMoved` finds the run on the audit branch's old head | Heed that main lacks it |

`t4-last` also saw once that a run of an append and a cherry-pick, rolled back by one snapshot and run again, doubles the appended row. That follows the
rule that a run counts from its last snapshot. a9b2637 refused such a run altogether.
