# Which locations a table may have

Spark's, Trino's and Flink's orphan-file clean-ups list a table's location and delete what the table does not name. They ask the catalog nothing, so the only defence is
that no other table has files there. [The bug](bugs/BR35-overlapping-tables.md).

## The rule

No change may put a directory of one live table inside the location of another. `Overlaps` checks it for a create, a staged create, a register, a move, a new write path and an undrop.
The same holds for [a view's metadata file](bugs/table-around-a-view.md).

| Question | Answer | Why |
| --- | --- | --- |
| Any overlap of any two directories? | No, only with a *location* | Iceberg's layout for object stores gives many tables one `write.data.path`, and clean-ups do not list that by default |
| Former directories? | They count for the other table, and for one that is undropped or registered | A moved table's files stay where they were |
| Dropped tables? | They do not count | Drop and create at one place is common. So the undrop is checked instead |
| A registered copy? | Allowed | It has the same UUID, and a copy at another location cannot exist |
| Overlaps that exist already? | They stay, and those tables take any commit | Refusing would stop working tables at the upgrade and save no file |
| Who may allow one? | A caller that is not confined, with `waybill.shared-location.enabled` on the table or above it | A writer could otherwise move its table around others' files |

## Races

The footprint index already says which tables are in, below and around a directory. Two creates on two nodes must not both pass, and `Condition.Empty` cannot say "as I saw it" of a range
that has rows, as after a drop. Options:

| Option | Verdict |
| --- | --- |
| One counter row that every create raises | All creates in the catalog would conflict with each other |
| A new kind of condition | Nodes of 60f72f1d could not apply it |
| An `Empty` for each gap between the rows that the search saw | Chosen |

The search around a directory stops after eight live tables, or each create under a write path that 30,000 tables share would read them all.

## Not covered

A table can still *name a file* inside another's location, as `add_files` does, and a copy that gets commits of its own has files that the original does not name. An engine's clean-up of the other table takes those, as on any catalog.
