# The journal, by subject

Each page records one decision: the problem, the options with their numbers, and what failed. A page tells of its own time, so
[the manual](../docs) is what holds today. [bugs/](bugs) has a page for each bug, and [set-aside/](set-aside) the journal of work that was not kept.

Pages name builds by commit. Release 0.1.0 was built from f05b5af, 0.2.0 from 27a0e44, 0.3.0 from 6335daf, 0.4.0 from 60f72f1d, 0.5.0 from f051ea10 and 0.6.0 from f7903597. The builds a9b2637 and d2cc0ff lie between 0.2.0 and 0.3.0.

## The log and the ledger

- [One log, not shards](one-log.md)
- [JRaft, on our own connections](raft-library.md)
- [Keeping 350 million keys, and forgetting them by the file](key-records.md)
- [How fast one replica applies commands](applying-commands.md)
- [Fewer, fuller rounds](paced-rounds.md)
- [Longer rounds, and elections in slow spells](rounds-and-slow-spells.md)
- [Reads from memory, and writes in piles](reads-from-memory.md)
- [Syncs that wait behind a flush](background-writes.md)
- [A time that one wrong clock cannot move](ledger-time.md)

## Disks that forget, and the commit rule

- [Nodes that forget](disk-guard.md)
- [Committing without marks](commit-without-marks.md)
- [A model of committing without marks](commit-rule-model.md)
- [Overlapping a commit's marks with its files](overlapping-marks.md)
- [Marks in a versioned bucket](marks-in-a-versioned-bucket.md)
- [Damage that spreads](damage.md)
- [A node that copies checkpoints for ever](copying-for-ever.md)
- [Faults that overlap](overlapping-faults.md)
- [Cuts that let heartbeats through](partial-cuts.md)

## Backups and the archive

- [The archive](archive.md)
- [What a restored cluster must not do](restores.md)
- [Clusters that use one warehouse in turn](clusters-in-turn.md)
- [Epochs, in place of inferring who holds the warehouse](epochs.md)
- [One search for a table that comes back](tables-that-come-back.md)
- [Which registers are refused as lossy](lossy-registers.md)
- [A standby in another region](standby.md)
- [What a standby knows of its tables' files](standby-and-its-files.md)
- [Which cluster holds a team's storage](claims.md)

## Exactly once

- [Keys and outcomes](keys-and-outcomes.md)
- [When a rerun is "done"](reruns.md)
- [One rule for runs](one-rule-for-runs.md)
- [No refusal for files that are live](live-files.md)
- [Refusals and live files](refusals-and-live-files.md)
- [A doubtful removal of a branch](dropped-branches.md)

## The commit path

- [Tables as rows, replies from chunks](rows-and-rendering.md)
- [Pipelining a table's commits](pipelining.md)
- [Building a version without waiting under its lock](building-without-waiting.md)
- [Fewer waits for storage](waiting-for-storage.md)
- [Guessing a standard commit's manifests](guessed-manifests.md)
- [Bounding manifests by entries, and the census of a table at rest](manifest-size.md)
- [Lending tables to transactions](loans.md)
- [Validated commits](validated-commits.md)

## Hot tables

- [Rebase](rebase.md)
- [Rebase by default](rebase-by-default.md)
- [What an owner's consent to a rebase covers](consent-to-rebase.md)
- [Turns](turns.md)
- [Turns that help](turns-that-help.md)
- [Turns beside appends](turns-beside-appends.md)
- [Turns for those who return](turns-for-those-who-return.md)
- [Ending a turn whose writer has left](abandoned-turns.md)
- [Deletes that gave up beside turns, and the two targets that stay missed](deletes-beside-turns.md)
- [The streaming profile](streaming-profile.md)
- [Strict, turns, rebase and both, on the same traffic](hot-table-measurements.md)
- [Turns that follow their table](turns-that-move.md)

## History and deleting files

- [Expiry that nothing holds up](expiry.md)
- [An expiry in a stock transaction](expiry-in-a-transaction.md)
- [An anchor does not make stock expiries safe](the-anchor.md)
- [The window, second build](window.md)
- [Properties that are shown and never stored](shown-properties.md)
- [Only an admin loosens a table's protection](protection.md)
- [A transaction that compacts its own files](self-compaction.md)
- [Merge-on-read where a table gets upserts](merge-on-read-beside-upserts.md)
- [One rule keeps deletes with the files that stay](deletes-stay-with-their-files.md)
- [Schemas that read their files](schemas-that-read-their-files.md)
- [A placeholder for the history that a window hides](placeholder-snapshot.md)
- [Placeholders in the ancestry](placeholders-in-the-ancestry.md)
- [Deleting files a day late](deleting-files.md)
- [A purge deletes only where nobody else has been](purging-unshared-directories.md)
- [Which directory a new table may take](allotting-directories.md)
- [Which locations a table may have](overlapping-locations.md)
- [Second names](second-names.md)
- [One collector: a chain of differences, and no index of files](collector-design.md)
- [A file that storage refuses stops only what needs it](refused-files.md)
- [Orphans: only what was written while the table was managed](orphan-files.md)
- [Deletion locks: two rows for a batch, and one for an area](deletion-locks-by-batch.md)
- [Finishing with idle tables](idle-tables.md)
- [Background work that follows what has changed](reminders.md)
- [Ranking tables by their health](table-health.md)
- [The compaction job](compaction-job.md)
- [Upkeep without Spark](upkeep.md)
- [Upkeep yields to statements](yielding.md)
- [Minor rounds, and the streaming soak](minor-rounds.md)
- [Readers that come and go](crowds-of-readers.md)
- [Rehearsing for a hot table](rehearsal.md)
- [What upkeep may rewrite](what-upkeep-may-rewrite.md)
- [The proof of an erasure](proof-of-an-erasure.md)

## Ownership and failover

- [Forwarding to the owner](forwarding.md)
- [Sending requests straight to the owner](straight-to-the-owner.md)
- [Deciding that an owner is gone](liveness.md)
- [Failover in about half a second](failover.md)
- [Slow nodes, and nodes that come back](slow-nodes.md)
- [Requests that wait at a silent node](silent-nodes.md)
- [A cold node](cold-start.md)
- [Zones](zones.md)
- [Scaling out](scale.md)
- [The peak through a node's death, on separate machines](peak-through-a-death.md)

## Overload and memory

- [Past capacity](overload.md)
- [One rule for admission](admission.md)
- [Admission at the receiving node](admission-at-entry.md)
- [The accept queue, and each table's work](accept-queue.md)
- [One scheduler](scheduler.md)
- [The backlog after a fault](the-backlog.md)
- [Refusing an operation once](refusing-once.md)
- [Refusing beside idle cores](idle-cores.md)
- [Connections in a backlog](connections-in-a-backlog.md)
- [The first seconds after a fault, and floods](first-seconds.md)
- [When all nodes restart](restart.md)
- [The seconds after a power cut](power-cut.md)
- [Who bears a shortage](who-bears-a-shortage.md)
- [Every scenario of overload](overload-runs.md)
- [Quotas](quotas.md)
- [Keeping requests within the heap](memory.md)
- [Large requests and uneven traffic](large-requests.md)
- [Virtual threads that deadlock while loading classes](class-loading-deadlock.md)
- [Waiting is not work](waiting-is-not-work.md)
- [Memory for background work](background-memory.md)

## Storage

- [An S3 client of our own](lean-s3-client.md)
- [What storage's answers are compared with](storage-answers.md)
- [Hedging a node's requests to storage](hedging.md)
- [Storage that says SlowDown](throttled-storage.md)
- [Requests to storage without threads](storage-without-threads.md)
- [A blob service of our own](blob-service.md)

## Security

- [Access control that cannot cost files](access-control.md)
- [Access as a condition of the commit](access-as-a-condition.md)
- [Access fails closed](access-in-doubt.md)
- [Groups, creators and appends only](groups-and-creators.md)
- [Warehouses](warehouses.md)
- [Vended credentials](vended-credentials.md)
- [What an appender can harm](what-an-appender-can-harm.md)
- [Remote signing](remote-signing.md)
- [Certificates reload after a handshake with themselves](certificate-reload.md)
- [Vended keys for a million tables](vended-keys-at-scale.md)

## Clients

- [One saved key for a commit that is rebuilt](client-commit-keys.md)
- [One version at a time, and settling a key](client-views-and-reruns.md)
- [The client leaves a failed node by probing, not by timing out](client-failover.md)
- [Keeping the Java client's work small](client-cost.md)
- [Python's appends](python-appends.md)
- [Correcting PyIceberg in place](correcting-pyiceberg.md)

## Iceberg and its engines

- [Testing with real engines](real-engines.md)
- [Manifests that other readers understand](other-readers.md)
- [Never worse than a plain catalog](other-writers.md)
- [Odd requests, judged by two libraries](odd-requests.md)
- [Planning scans, though the request hides what they are for](scan-planning.md)
- [Names in URLs](names-in-urls.md)
- [Views, and what Iceberg's suites found](views-and-conformance.md)
- [Reading the commit path against the specs](spec-review.md)
- [Reading the code and the manual against the specs](reading-against-the-specs.md)
- [Testing the failures that other catalogs' users have reported](field-failures.md)

## Operating a cluster

- [Moving in without a freeze](moving-in.md)
- [Publishing several tables](publishing.md)
- [Rolling upgrades from one release back](one-release-back.md)
- [One StatefulSet, whose readiness outlasts an election](deployment.md)
- [The launcher and local clusters](local-cluster.md)
- [Metrics, the console and one address](watching-a-cluster.md)
- [A console that explains trouble](console-explains.md)
- [Events, and loads of several tables](events.md)

## Speed and its measurement

- [Speed that we decided against](decided-against.md)
- [Counting a node's work by kind of request](counting-work.md)
- [A benchmark that cannot be fooled](referee.md)
- [A load generator that shares its cores with the system](load-generator.md)
- [Making the generator send unlike commits](unlike-commits.md)
- [The baseline](baseline.md)
- [Fewer wake-ups for a busy node](batching.md)
- [What a backlog wastes](congestion-collapse.md)
- [Against 6335daf, on one machine](against-6335daf.md)
- [Earlier benchmarks](earlier-benchmarks.md)
- [The peak on one machine](peak.md)
- [Two ceilings, and what 40,000 commits a second would need](ceilings.md)
- [Explaining a slow commit afterwards](slow-commits.md)
- [A full node keeps what it can carry](weights-by-capacity.md)
- [Weights follow spare cores](spare-cores.md)
- [Slack for two survivors](two-survivors.md)
- [Where the time goes](where-the-time-goes.md)
- [Half the CPU for a commit](half-the-cpu.md)
- [Fewer threads awake](few-loops.md)
- [Less allocation](less-allocation.md)
- [The targets of 0.6.0, on one machine](targets-of-0-6-0.md)
- [What a commit costs in the catalog](commit-cost.md)
- [Keeping each table ready on its owner](resident-record.md)
- [Less code between a request and its proposal](less-code-for-a-commit.md)
- [A commit in three rows](three-rows.md)
- [Loads of a million idle tables](idle-loads.md)
- [What settings can do for a large store](store-tuning.md)
- [A request's way in and out](loads-on-the-loop.md)
- [A mark for each round](a-mark-for-each-round.md)
- [Where a commit's CPU goes](where-the-cpu-goes.md)
- [What the fixes for wrong answers cost](cost-of-the-fixes.md)
- [What the safe defaults cost](cost-of-safe-defaults.md)
- [Fewer bytes for a commit](fewer-bytes.md)
- [What TLS costs](tls-cost.md)
- [Setting up three million tables](large-catalog-set-up.md)

## Testing

- [All tests from one queue](ci.md)
- [A quicker CI](quick-ci.md)
- [Simulating blocking code](simulation.md)
- [Comparing with Iceberg's own library](differential-test.md)
- [Checking races against real rows](real-rows.md)
- [Fault tests: how they check, and what they found](fault-tests.md)
- [The demo as a test](demo.md)
- [Where the manual promised less than the brief](weaker-promises.md)
- [Runs that the manual used to carry](figures-from-the-manual.md)
- [A manual that teaches](a-manual-that-teaches.md)
- [Runs that the operating and reference pages used to carry](figures-from-the-operating-pages.md)

## Checks by models that had not written the code

- [Following the manual on an installed package](following-the-manual.md)
- [A check from outside](outside-check.md)
- [An outside check of epochs and upgrades](outside-check-of-epochs.md)
- [An outside check of hot tables](outside-check-of-hot-tables.md)
- [An outside check of vended keys and the archive](outside-check-of-keys-and-archive.md)
- [An outside check of managed tables](outside-check-of-managed-tables.md)
- [Making a managed table's soak pass](soak.md)
- [Checking terms, weights, admission and the S3 client from outside](outside-check-of-nodes.md)
- [Checking replays and reruns from outside](outside-check-of-reruns.md)
- [An outside check of the resident record and the bounds on overload](outside-check-of-the-resident-record.md)
- [An outside check of moving in, the standby and the scheduler's refusals](outside-check-of-moving-and-the-standby.md)
- [An outside check of silent nodes](outside-check-of-silent-nodes.md)
- [An outside check of 0.6.0's rules on tables](outside-check-of-the-table-rules.md)
- [An outside check of events, groups, appenders, signing and the archive](outside-check-of-the-platform.md)
- [An outside check of zones, the console and deployment](outside-check-of-zones.md)
- [An outside check of batching and retried transactions](outside-check-of-transactions.md)
- [The last outside check](last-outside-check.md)
- [Outside checks of the first fixes for 0.7.0](outside-check-of-the-first-fixes.md)
- [Running the scripts of earlier bugs on 0.6.0](earlier-bugs-again.md)
