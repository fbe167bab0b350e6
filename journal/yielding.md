# Upkeep yields to statements

[Minor rounds](minor-rounds.md) have since cut the files that this leaves.

## The problem

A MERGE or DELETE fails if a compaction replaces one of its files while it runs. A stock client finds that out by itself, from the table's history, and sends nothing. Beside the Spark job, 0 to 5 of 10 DELETEs landed.
The target is 19 of 20 stock statements of up to a minute, beside 60 appends a second, and all through our client.

**The limit without knowledge.** A compaction every T seconds kills a statement of D seconds with probability D / T, and leaves 30 T files on average. One in twenty for a minute takes T = 20 minutes, and 36,000 files.
The statement's own time grows with the files too. So no period will do, and upkeep has to know when a statement runs.

## What a statement shows

We logged the requests of Spark 4.1 and Trino 483.

| Engine | At its start | At its end |
| --- | --- | --- |
| Trino | A load, like any query's | A load and the commit |
| Spark, if it has not used the table for 30 s | A load | A load, the commit, and another load |
| Spark otherwise | **Nothing.** It goes on with the table as its last load left it | The same |

## The options

| Option | Verdict |
| --- | --- |
| Scan reports as a hint | Not built. By Iceberg's source a client turns them on for its whole catalog, so every stock commit to any table would cost another request. Their filters are blanked, and nothing marks Trino's as a statement's |
| The catalog carries a late delete over to the compacted file | Not built. A stock client fails before it sends anything, and nodes write no data files |
| Rewrite settled files seldom | Built. It protects statements on older rows whoever sends them, and does nothing for those that touch the newest |
| A pause that our client takes | Built. It sees each scan, and only a statement's asks for `_file` and `_pos`. A command offers the same |
| Loads as hints | Built, with the three parts below. Taken plainly, any dashboard would stop upkeep for good |
| Hold new statements until the running ones end | Not built. It would win the last cases below, but a statement or a dashboard would wait up to a minute for upkeep |

1. **Only some loads count:** those of a client that has changed rows in the last two hours, or that has just arrived and not yet appended. All others only space the commits 90 s apart, so that a long-time reader's first statement has a chance too.
2. **Upkeep commits as a statement ends.** It rewrites first and waits. The owner begins its turn inside the statement's commit, and holds that client's next load until upkeep has committed.
   Spark's load after its commit is such a one, so even a Spark that sends nothing at its next start begins on the compacted table.
3. **Upkeep carries deletes over.** The statement that it waited for has usually deleted rows of the files that it rewrote. Without this, every wait would lose the round.

## The model

`YieldingModelTest` runs the real `Lease` for two days. Statements take 2 to 60 s, and there is a query every 5 s. Each cell is the share of statements that land if all of them touch the newest rows,
and then the mean number of small files. The last column is the share for statements on settled rows.

| Statements | Every 20 s | Every 90 s | Every 6 minutes | Yielding | On settled rows |
| --- | --- | --- | --- | --- | --- |
| Trino, back to back | 15% / 1,000 | 66% / 3,100 | 91% / 11,200 | 100% / 5,000 | 100% |
| Spark, back to back | 14% | 65% | 91% | 100% / 5,000 | 100% |
| Spark, 20 s apart | 6% | 55% | 89% | 99.5% / 5,700 | 100% |
| Trino, 20 s apart, which also serves the queries | 14% | 64% | 91% | 99.8% / 5,600 | 100% |
| Spark and Trino in turn | 12% | 63% | 91% | 99.5% / 6,200 | 99.9% |
| Two Sparks and Trino in turn | 14% | 65% | 91% | 99.6% / 15,200 | 99.8% |
| A new Spark job every ten minutes | 18% | 67% | 92% | 100% / 3,700 | 100% |
| Trino every ten minutes | 18% | 67% | 92% | 100% / 3,200 | 100% |
| The same, and it also serves the queries | 18% | 67% | 92% | **93.1%** / 11,200 | 97.8% |
| Spark and Trino, each two minutes apart | 12% | 64% | 90% | 100% / 5,600 | 100% |
| Spark and Trino, each back to back | 14% | 66% | 91% | 97.3% / 18,100 | 99.4% |
| Two Sparks and Trino, each back to back | 14% | 66% | 91% | 96.2% / 18,600 | 99.1% |

A clock leaves the same files in every row. Yielding meets the target in all rows but one: rare statements from a Trino that also serves the queries. There it is a clock of six minutes, and only the tiers help.
Twelve minutes would pass, and would double the files of every such table all day.

Each part's own gain, in that model:

| Without | Spark, back to back | A new job every ten minutes | Trino that also serves the queries |
| --- | --- | --- | --- |
| Nothing | 100% / 5,000 | 100% / 3,700 | 93.1% / 11,200 |
| Holding the next load | 71.6% / 5,000 | 98.5% / 3,700 | The same |
| Telling clients apart | 99.5% / 18,700 | 96.4% / 14,700 | The same |
| Adding new files while it waits | The same | 100% / 4,000 | 93.1% / 23,500 |

**The price is files.** The Spark job kept about 2,500. Upkeep keeps 3,200 to 6,200, and up to 19,000 where it must wait out its patience. A lower `waybill.upkeep.yield-ms` trades the other way.

## What went wrong

- The first plan was made once, and then waited. A long wait thus left twice its own files: 23,500 in one row, and 29,000 in another. Upkeep now adds the new files each minute, which costs it some statements' ends.
- Spark's load after a commit looks like the start of a statement, so two Sparks in turn leave no gap. We built a rule that ignored such loads after 90 s. It took that row from 15,200 files to 8,300,
  but overlapping statements from 97% and 96% to 92% and 90%, since such a load often is the start of one. We took it out again.
- The lease first moved with the table when that was lent for a transaction. A tester, a model, saw two workers throw each other's rounds away for minutes. It now stays with the owner, and after a failover goes to the first worker that is ready.
- The same run had deletes several times a second, and one always landed inside upkeep's commit. From its third try, all commits but appends wait for it.
- The first soak's rows differed from its model's. Spark had run statements on its cached table, and so never saw the newest rows that the model changed.
