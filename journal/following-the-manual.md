# Following the manual on an installed package

The runbooks had tests, but nobody apart from their authors had followed the archive's. So a model that had written none of the code built the package,
unpacked it outside the checkout, and ran the manual's commands. Each was run once.

## How it differed from the page

- All nodes ran on one machine, on ports of 127.0.0.1, with one certificate from `make-certificates`. TLS, authentication and the archive were on.
- The machine did not run systemd. So `useradd`, `systemctl`, `journalctl` and `systemd-run` **were not run**. The unit's `ExecStart` and the commands inside `systemd-run`
  ran from a shell with the environment file, as root, under a scratch folder in place of `/opt`, `/etc` and `/var/lib`. Nothing here tests the service's user or its sandbox.
- Storage was the blob service, with static keys.

## What was followed

The installation; principals, groups and grants; making a table managed, and `table garbage`; `table health`; `events` with `--since` and `--follow`;
replacing a voter with a new node; saving and verifying a backup; restoring the archive to its end and to a time; a drill from the archive; salvaging one disk and restoring that; and three takeovers.
The tables were small and young, so health had no finding and no file was due for deletion.

**Not followed:** HAProxy, scraping by Prometheus, upgrades, the power cut, damage, a full disk, renewing certificates, OIDC, vended credentials, zones, Kubernetes, `import`, the console, the compaction job,
the Java client and the engines' snippets. The `install` commands that the page has since gained were not run either.

## The record

Three writers appended one-row Parquet files to three tables, one of them managed, at about 30 commits a second in all. That is a light load. Each recorded its keys, requests, times and answers.
A grant was revoked, and 5 s later all nodes were killed and their disks deleted. By then 667 appends were acknowledged, and 3 had no answer.
After each restore, the packaged Python client read every row, and every request was sent again under its key.

| Restore | Rows | Doubled or foreign | Acknowledged and absent | Resends of kept commits | Resends of the others |
| --- | --- | --- | --- | --- | --- |
| To the archive's end | 664 | 0 | 3, all acknowledged within 40 ms of the kill | 200, with the first snapshot id | 422 |
| Then to a time 13 s before the kill | 320 | 0 | 347, all acknowledged after that time | The same | 422 |
| Then from one salvaged disk, after a clean stop | 320 | 0 | The same 347 | The same | 422 |

No resend added a row, the nodes' hashes agreed each time, and the grant stayed revoked after both restores of the archive. The first takeover took 38 s.

## What failed or misled

| Finding | Change |
| --- | --- |
| A drill's restore ended by pointing to `cluster take-over`, the one command that must never run there | The message says that it halts the old cluster, and is not for a drill |
| `--to` a time before an earlier restore said only that the archive "goes back only to" that restore, though it had the time under another cluster's id | The refusal names `--cluster`. It still does not list the id |
| `--to` kept three commits that were sent up to 68 ms after that time. This first looked like a bug in the replay. But events showed the ledger's time about 80 ms behind the clock, which is within its stated second | The page says which time counts, and to take it from `waybill events` |
| A drill reports that commits "are lost" and that the old cluster "stopped" | The page explains it. The report is unchanged |
| `mkdir before-restore && mv ...` fails at a second restore | The runbook uses a new directory each time. The Kubernetes page still has the old form |
| `backup save nightly` fails on the second night | The example has a date |
| After the quick start, `etl` could not create `sales`, so it could write nothing | A step creates the namespace |
| `principal add` prints a label before the credential, which broke a script that was written from the page | The page shows the label |
| `members` still names a replaced node when a restore needs it | The runbook says so |
| `make-certificates` writes files that only their owner can read, under other names than the settings have | The installation gives the commands that copy them |
