# A doubtful removal of a branch

## The problem

Iceberg's Java library asserts nothing about a branch that it removes (`UpdateRequirements`, read at 1.12.x). An expiry or a rename that has missed a commit can therefore
send the same bytes as a deliberate drop. The catalog used to refuse such a request three times and take the fourth, since only a deliberate drop comes back after
a reload. Four stale plans then removed the branch, and the answer depended on a count in one node's memory.

## Options

No rule can be exact, so each option gives up either a legal drop or a raced commit. These were weighed by reading, not measured.

| Option | Gives up |
| --- | --- |
| 409 for every doubt | `DROP BRANCH` for a day after two branches were forked from main and one was written to. That is an everyday audit pipeline, and a plain catalog takes it |
| Land every doubt, under a tag | The first stale expiry or rename removes the branch, where three were caught. A rename would report success for a branch that lacks a commit |
| 409 for a while after the change, and then a tag | Either the library's 1.5 s of retries or any slow plan. A ban of two minutes [was tried](bugs/M4-stale-or-deliberate-drop.md) |
| Land if this client has loaded since its refusal | Nothing with one thread, but threads share a catalog's identity. It is the old count in another form |
| A second ref that ages with the branch, so that an expiry's request differs | A visible tag beside every branch with a retention |
| A tag at every drop, which alone stops a plan that is over a day old | Every `DROP BRANCH` would free nothing for a week, and leave two tags |
| **Split the doubts by which reading is likely** | Chosen; see below |

## The rule

| The request | Likely is | Gets |
| --- | --- | --- |
| Removes a branch and sets a ref to a head that it has left | A stale rename. No SQL statement drops one branch and creates another | 409, always |
| Removes a branch that had aged on its own commits and has changed since | A stale expiry. Few drop a forgotten branch just after reviving it | 409, always |
| Removes a branch that had a twin, or was aged only by main's snapshot, and also expires snapshots | A stale expiry, which plans again and then leaves the branch alone | 409, always |
| The same, and nothing else | A deliberate drop | Lands at once. A tag keeps the head for a week |

A stock transaction deletes the files of what it expires before it is sent, so a refusal breaks its table, even with no rival. If storage shows that this has happened, every row lands under the tag.

The note that says "aged or had a twin" gained one byte for the second row. A note from the last release has none, and so counts as the last row.

## What it costs

The first two rows refuse, for a day, requests that used to land at their fourth try. Each error names a remedy that takes one or two more commits.
In the last row a stale plan now lands at its first try, where it needed four. Its commit stays under the tag, and the manual lists this as a limit, with the plan that is over a day old.
