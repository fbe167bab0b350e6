# Three failed checks in an outside record

The checker of the tester `t4-core`, a model, ran at 9a4cc61 under 91 faults, on a loaded machine. No commit was lost or doubled, and no read was stale.
The tester `t5-core`, a model, later settled each.

| Showed | Cause |
| --- | --- |
| In the run that pauses all nodes for 38 s, 8 of 13 snapshots failed the check of their dates. The two that were looked at are dated 0.17 and 0.55 s before their requests (R5) | [The system](ledger-time-after-a-pause.md) |
| A register was sent as storage began to fail, and got 503, "The catalog is deleting at", for the 104 s that it was resent | The checker. The manual allows 30 minutes after a failed deletion, and a trial got 503 at 25 and 200 at 31 |
| Seven undrops over 24 hours after their drops did not get 404. The one that was looked at got 409 | The checker. A leap of the clocks after a kill counts as a standstill, which lengthens the day |
