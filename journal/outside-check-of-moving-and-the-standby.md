# An outside check of moving in, the standby and the scheduler's refusals

A tester, a model that wrote none of the code, followed [the runbook for moving in](../docs/operating/migrating.md) and [that of the standby](../docs/operating/standby.md) on the day that they were written, and
tried to break them. It also paired that day's other changes with older features. It reported ten faults, and none in the way of a commit or a load. Eight were shown on unchanged programs as processes, and two only by reading.

The machine's load was between 30 and 500, so nothing here is a timing. Each kind of run was made one to three times, on whatever commit was newest.

## The promises

- No commit that got 400, 401, 403, 404 or 409 lands, and none that got only 429 or 419. One that got 200 is in its tables once.
- A load shows every change that was acknowledged before it, on any node, and for a mirror in its source.
- A fork is never silent, and nothing is deleted in a source's folders.
- After a promotion each table has a state that it once had, with all of its files. Transactions are whole, the report names what is given up, and its keys get 422.
- Vended keys open what the grant does, and no more.
- A quota of tables is exact, and work that only time makes due is still done.

## What broke

Each was fixed within minutes by the code's author. "Again" says whether the tester's script then held.

| Fault | Cause | Again |
| --- | --- | --- |
| Every cut-over from JDBC failed | Iceberg's rename first loads the table, and the nodes' client of a source reads no files | Held |
| The step that imports views also took a table that the source had gained since the mirroring. Its writer went on there, and `cut-over status` succeeded | That step was a plain import | Held |
| With `--source-stopped`, a late commit was in no catalog once the operator had dropped the source's table, as the runbook said to | A table that had gone counted as closed | Held |
| One table that the source refused kept the later ones from being watched (by reading) | The sweep skipped them, and still counted them as looked at | Not run |
| A writer of the source could have a mirror's keys read another table, a dropped one or a view | Each load took the mirror's directories, and the permission to overlap, from the source's properties | Held, in 96 tries |
| After dbt's swap with one late file, the promoted cluster served an empty table, and was to purge the real one | A rename or drop did not rest on the table's pending commits | Held |
| After an unregister and a register with one late file, the table was gone, and the report did not name its lost append | A table that had left no longer waited for its files | Held |
| A promotion that lost nothing needed `--accept-loss`, and said so only after the fence | It found itself among the old cluster's successors | Held |
| One late file cost an unrelated table its later commits | The janitor finishes with hundreds of tables in one command, which tied them together | Held |
| The janitor can finish with a table and leave no reminder, if that loses and regains its name meanwhile (by reading) | The name was no longer a condition | Not run |

## What held

| Run | Size |
| --- | --- |
| Appends, standard commits with and without keys, and both kinds of transaction, in two secured warehouses. Each is sent up to three times at once, with short timeouts and hang-ups, and some again much later. Grants flap, tables are renamed, upkeep is paused, and nodes are killed, stopped and frozen. One run has `limits.changes=2`, and one a quota of requests | 2,635 commits in 12,761 sendings, of which 5,094 got 429 and 1,556 got 403, 404 or 409. 16 pauses |
| An earlier tester's recorded load, in a second warehouse with TLS, managed tables and 16 kinds of fault | 1,792 changes and 8,952 loads. The collector deleted over 2,000 files |
| Idle tables of three formats, loaded through every node before and after ten kinds of change, with ETags, under 13 freezes and kills | 260 tables. Every idle reply was the owner's earlier one |
| Spark writes three formats in a JDBC catalog, with expiry, while Spark and PyIceberg read the mirrors and the tables are cut over. Spark also tries purges, clean-ups and writes on the mirrors | 140 reads. No row and no file was lost |
| Two operators cut over at once beside writers, while one node is frozen and one killed | 150 tables and 1,219 commits |
| A promotion beside a running cluster, from a replica that has another name and lags. The standby and a first promotion are killed, some keys are dated ahead, and Spark reads the rows | Of 376 acknowledged commits, 332 were kept and replayed, and 44 were named and got 422 |
| Creates, drops, undrops, registers and transactions under a quota of 12 tables, through three kills | 3,757 requests. Never more than 12, and no count drifted |
| Tables that had rested get an inherited retention, a new name or an undrop, and a node dies. Once in two warehouses, and once across an upgrade from 0.5.0 | 45 tables. Each was expired and collected, or rightly not |
| Shared keys for three levels, six tables and three nodes, across changes of grants, a swap of names and a kill | 144 loads. Each key was tried on all six tables |
| A rolling upgrade from 0.5.0 under load, with a step back, empty disks and power cuts | 13,529 operations |
| A sink upserts beside two processes of upkeep, of which one is killed, as is a node. The tester's own reader compares the rows after each of upkeep's commits | Two runs; 1,130 upserts and 14 snapshots checked, of which 7 had merged equality deletes and 10 had files of minor rounds. In the first, one visit ended in an exception whose cause was not kept |
| Two publishers, with resends, beside a writer of both branches, through a kill and a freeze. A joint load follows each | 1,076 publications. None was seen in part |
| The recorded load once more, on 02df1734, in a second warehouse with TLS, vended keys, the archive and upkeep, under 11 faults | 808 changes and 4,210 loads |

The recorded load's checker caught each of twelve doctored records, and that of the statuses each of three.

Of the 85 scripts for earlier bugs, 78 held on d1bad8f9. Four show listed bugs, and two are kept from their triggers by newer refusals. One needs a program that the machine lacked.

The refusals that the scheduler's and the warehouses' code had added were also read. Those with a status at which clients delete files all pass through the record of the key, and through the search for live files.

## Wrong guesses

- That the janitor left work undone: it keeps tags whatever their age, and with `gc.enabled=false` it only expires. The manual says both.
- That a register was wrongly refused: the earlier tester's model still offered a file that an undrop and a later commit had made stale.
- That a promotion gave up unrelated tables after its fix: with more time for the tester's own slow copier, it kept them.
- That upkeep was stuck, when it compacted nothing for four minutes, twice. The load made a new connection for each probe, and every new client may be starting a statement. A table that is queried by short-lived clients every few seconds gets no minor rounds.

## Not tried

A Hive or REST source; Flink's and Kafka Connect's positions across a promotion; a warehouse with its own endpoint in a standby; a throttled STS; and a pause of upkeep that meets a commit which a dead owner had allowed.
