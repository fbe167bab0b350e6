# Ranking tables by their health

## The problem

Nothing said which of 30,000 tables needed compacting. Nothing warned that a hot table's history was about to outgrow its metadata file either:
the first sign was a 413. The ranking had to take a second, cost a commit nothing and read no storage.

## Where the numbers come from

| Option | Why not, or why |
| --- | --- |
| An index row that each commit rewrites | Bytes in every command, and nodes of the last release would not write it |
| Ask each owner for its cached tables | Idle tables are in no cache, and the answer would need every node |
| Read manifests | Exact, with partitions, but a request to storage for each list and manifest |
| **Read five rows of each table on the node that is asked** | Every node has them. What was read is kept by the table's version, so a later pass reads only its head |

Only the last was built.

## Measured

One node on 12 quiet cores had 30,000 tables of 30 columns and three snapshots, in a store of 72 MB. A store with long histories has each table's rows further
apart, and was not measured. "Cold" is the first request after a restart, with the node's files dropped from the page cache. One writer appended in a loop for 4 s
alone, and for 4 s while another client asked for the ranking without a pause. Each p99 rests on only 170 to 380 appends.

| The scan runs on | Cold | Warm | Appends' p99: alone, and beside rankings |
| --- | --- | --- | --- |
| Four virtual threads | 0.96, 1.32, 1.35, 1.58, 1.59 s | 0.11 to 0.18 s | 17 and 100 ms; 21 and 114 ms |
| **Platform threads, for half of the cores** | 0.76, 0.84, 1.18 s | 0.09 to 0.14 s | 14 and 13 ms; 16 and 25 ms; 17 and 36 ms |

The first version was a wrong guess. A scan never blocks, so it never gives its carrier up, and a local node has four carriers. Commits waited for the whole scan.
The two versions were not timed alternately.

The pass for the metrics at first ran every 30 s, and gave way for a second at most. In a profile of overloaded nodes at the peak it took 1.5 to 2% of the CPU. It now
reads 500 tables every 2 s, and only once a minute while commits wait. Stopping it altogether would silence the alerts. The figures above are from before
that change, and its gain was not measured.

## What a summary cannot say

- **Partitions.** Ten thousand small files may be one in each partition, which no compaction improves. Such a table would head the ranking for ever, and the job would
  plan it in every pass. Storing a count of partitions was the first idea, but the job leaves up to four files in each, and that slack would hide 30,000 files in a hot
  one. So the job stores the very surplus that it left, as a table property. A summary field would be gone with the next append.
- **How much is stranded.** That is a sum over expired snapshots, which only the expiry could keep. The finding names the table, from the
  mark that lineage already has for "not all appends".
- **The size of the metadata file.** Its owner knows, but only once it has read the history. A fixed 120 bytes a snapshot is far too little for wordy or uncompressed
  tables, which reach the limit first. So each list of a long history is sampled at both ends and compressed.
- **What a window shows.** The stored window moves only when a file is written, which on a table with only our clients is every three minutes. At 60 commits a second
  that alone is past the threshold. So the count comes from the rule and the table's pace.
