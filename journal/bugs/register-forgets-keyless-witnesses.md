# A keyless append can land again over a day after a register

**Open.** **Found by** the model that fixed [the other guards of a registered table](register-forgets-expired-guards.md), from reading the code. Another model showed it on a node.

**How it showed.** A keyless append was overwritten and expired, and its table was unregistered and registered. Three days later its resend brought the row back.

**Cause.** The append's lasting witness stays under the old table's id, and is erased with that table.

**Not tried.** A table has a witness for each keyless append, so one command cannot copy them. They would have to move under the UUID in batches, before the table is erased.

**Test.** `RegisteredGuardsTest.noKeylessResendBringsADeletedFileBackDaysLater`, which is expected to fail.
