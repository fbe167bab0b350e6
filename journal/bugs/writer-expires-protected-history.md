# A writer could expire a protected table's whole history

- **Found by** a model that read the journal and the manual.
- **Showed:** a writer got 403 for lowering a managed table's retention, but 200 for removing its snapshots outright. The collector would then delete their files.
- **Cause:** `Protection` compared only settings. We had left this so that writers could erase early.
- **Fix:** `RetainedHistory` judges each removed snapshot by Iceberg's rules, in the version before the commit, so a rollback or a dropped branch in the same commit changes nothing. By reading we found a second way: a branch with a short retention at main's head, and then a rollback, after which the catalog itself expires the history. So that retention needs `admin` too, and so does moving a branch that has one onto another's snapshots.
- **Test:** six tests in `ProtectionTest`, from `norAnyOtherBranch` on.
- **Cost:** jobs that expire early, and `table retire-sink` of a recent sink, need `admin`. A writer's expiry reads each snapshot that it removes. Other commits read nothing more.

## What a second tester, a model, found in the fix

| Showed | Cause | Fix | Test in `ProtectionTest` |
| --- | --- | --- | --- |
| On a busy table, a writer's expiry by the table's own retention got 403, in 12 of 12 tries | The ledger's time trails the writer's clock, and one snapshot in the gap failed the commit | The version's own time counts, plus a minute or a tenth of the age, whichever is less | `alsoByAClockThatIsALittleAhead` |
| A branch past its `max-ref-age-ms` failed every expiry of a writer | Its count held though the commit removed it | A removed branch keeps nothing, except main. The writer could drop it first anyway | `andWhatOnlyABranchKeptThatGoesInTheSameCommit` |
| A rollback left main's history to an admin's branch with a short age, and the catalog expired it | Only moves of that branch were guarded | Taking main off young snapshots that such a branch has needs `admin` | `aWriterCannotLeaveMainsHistoryToABranchWithAShorterRetention` |

The last rule ignores other branches that have the snapshots too, since a writer could make one and remove it afterwards.

**Cost:** a writer can expire up to a minute early. Its rollback past the fork of such a branch needs `admin`. Each of its commits to main looks up its own new snapshots.

## The count and the quiet table

The same tester showed that a rollback escaped `min-snapshots-to-keep`, and that a quiet table's head could be expired as soon as it was replaced. Both are Iceberg's own rules, which the catalog's expiry followed too, so refusing only the writer would have guarded nothing.

Now such a snapshot gets a reprieve (`Reprieves`): when a writer takes main off it and it is older than half the age, neither the catalog nor a writer expires it for half the age.

| Option | Verdict |
| --- | --- |
| Need `admin` for the rollback or the DELETE | It refuses ordinary work on every quiet table |
| Count every snapshot's age from when it was replaced | An engine's expiry nearly always takes the snapshot that was the head one age ago, so nearly all would get 403. It would also change expiry on clusters without grants |
| A reprieve of the whole age, only after a writer's commit | A job that writes and expires every three days, with five days' retention, would always get 403 |
| Half the age | Taken. Every head then stays at least that long after a writer has replaced it, with or without a reprieve |

**Cost:** a job that writes less often than half the age and expires at once gets 403 for the expiry. A writer's commit looks up the retention in the node's memory, and compares the time of the head that it builds on. It adds no condition, and writes a row only if that head is old.
An expiry looks for two more rows for each snapshot. None of this was timed.

**Left:** new commits push older snapshots out of the count, which is what the count means.

**Tests:** `ProtectionTest`, from `norEscapeTheCountByARollback` to `aQuietTablesHeadGoesIf`.

## A publication gave no reprieve

- **Found by** a tester, a model. A writer deleted rows on a branch and published it, and could expire the old head at once.
- **Cause:** the policy marks a request as a mere writer's only for the operations that can loosen protection, and a publication was not among them. `ProtectionTest` makes its own mark, so it could not see that.
- **Fix and test:** it is among them, which `WritersClearanceTest` checks through the policy. Its case for a publication failed before.
- **Open,** from the same tester: after a weekend without commits, Friday's reprieve outlasts its age, and a writer's expiry on Wednesday is refused whole. Leaving the snapshot out in silence would be worse, since a stock client then deletes its files.
