# The console flattered the cluster

- **Found by** a model, in a browser, on 0.5.0.

| Showed | Cause | Fix |
| --- | --- | --- |
| A "commit p99" of 177 ms, at two commits a second of which the slowest took 1.4 s | It was the median of ten seconds' p99s, each the slowest node's | Each node reports a histogram of its last minute, and the overview adds them |
| "No trouble" while a quarter of a hot table's operations gave up | Only a writer with three conflicts in a row over 5 s was trouble. One that gives up sooner, and lands its next operation, never is | A table, or one writer at it, is trouble once five and a tenth of its commits in a minute get a conflict. Likewise for refusals, which were counted nowhere |
| "No commits" among the busiest tables, beside a rate above zero | Transactions were left out, since their names are in the body | The bounded reader that grants use gives the names. A transaction counts at each table, and in `waybill_writer_wait_seconds` |
| `sales.eu`.`orders` and `sales`.`eu.orders` alike | Levels were joined by dots | The command line's backslash. Invisible characters are spelt out |
| Storage at 1.4 ms, 16 s into its outage, and the log blamed | The time was that of the last probe that succeeded. A commit that hangs ends no stage, and the log's stage includes the marks | A node reports its silence, which is named first and replaces that time. With no node ready, old percentiles and stages are not shown. The stage's name says that it includes storage |

Health now has pages, a table's page has its partitioning and an address with its UUID, a dead node's page links to the others, and a tab can sign out.

## Choices

| Question | Chosen | Instead of | Why |
| --- | --- | --- | --- |
| What is merged? | One histogram for a node's minute | One for each second | A busy second has some hundreds of buckets. By calculation 120 of them are 700 KB a report, every 2 s. So the chart still shows the slowest node, and says so |
| Which window? | A minute | Ten seconds | At two commits a second, the p99 of ten seconds is their maximum. The price is that "Commits are slow" outlasts its cause, as "Requests have failed" does |
| A node of 0.5.0? | Half of each second's commits count as its median, and half as its p99 | Leaving it out | That would hide a slow node for the length of an upgrade. The estimate errs high, but for the top 1% of each second |
| How is giving up seen? | By the share of conflicts | Five conflicts in a row, which is Iceberg's default | PyIceberg gives up after one, and jobs that share a catalog object end each other's streaks. So the page says what it knows, and a table whose writers all win on a retry can show too |
| Who is blamed for slow commits? | The stages of the same minute | Those of the last ten seconds | Once the trouble had passed, the largest stage of quick commits would take the blame |

A wrong guess: I expected any commit to show the wrong blame while storage fails. Appends gave 99% to "Writing to storage", rightly. It took conflicts among them: a refusal writes no file,
so its 10 s of waiting for marks all went to the log's stage.

- **Tests:** `LatenciesTest`, `HotTablesTest`, and cases in `ConsoleTest`, `ConsoleRedrawTest` and `ConsoleExplainsTest`.
- **Cost,** not measured: a transaction's body is skimmed once more. A plain append gains nothing. A node keeps 60 histograms.
- **A refused key's page named no table.** A node of 0.5.0 would read an added field as a receipt, so from format 4 on a refusal's record is of a new kind, which begins with the name (`RefusedKeysTest`).
  It is the name as sent and not the table's id: many refusals are for tables that do not exist, and a name tells its sender nothing new. A commit's record is as small as before.
- **Left:** a writer that starves in transactions of several tables shows by its conflicts, and not as starving.
