# Bounding manifests by entries

**The problem.** At 500,000 live files without statistics, the catalog's merges had made a manifest of 242,000 entries. A compaction of 100 files
rewrites a whole manifest, and the owner compares the old one with the new. That took 21 to 33 s on two cores, and stalled appends.
The plan was to end a merge at about 10,000 entries as well as at `commit.manifest.target-size-bytes`.

## The first try, which failed

**The trial.** One process with a 3 GB heap, `TestCatalog` and Iceberg 1.12. A table grew by appends of 500 files without statistics, through the append endpoint.
Then Iceberg's library made two appends that another overtook, two compactions of 100 files from the largest manifest, and one more append. Each variant ran once.
The machine was too busy for timings, so these are counts. The owner's bytes are the lengths of the Avro files that it opened, once for each opening, and so an upper bound.

| Variant | Live files | Manifests | List | Largest manifest | Entries that a compaction writes | The owner opens | Entries that a stock append writes |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 8 MB, as it is | 50,000 | 8 | 2.1 KB | 31,500 | 31,501; 31,401 | 3.9; 3.7 MB | 1; 1; 1 |
| | 1,000,000 | 14 | 2.4 KB | 248,500 | 248,501; 248,401 | 30; 29 MB | 1; 1; 1 |
| 8 MB and 10,000 entries | 50,000 | 24 | 2.9 KB | 10,000 | 10,001; 9,901 | 0.8; 0.5 MB | 1; 1; 1 |
| | 1,000,000 | 119 | 7.7 KB | 10,000 | **946,001 twice, and 413** | 83 MB | **936,001 three times, and 413** |
| The table's target set to 512 KB | 50,000 | 38 | 3.6 KB | 16,000 | 34,004; 17,901 | 4.1; 2.1 MB | 37,001; 18,001; 1 |
| | 1,000,000 | 78 | 5.7 KB | 16,000 | 38,004; 19,003 | 4.5; 2.3 MB | 37,001; 19,002; 1 |

The bound by entries was two conditions in `ManifestMerger`:

```java
&& manifest.liveFiles() < MAX_FILES / 2          // in mergeable
|| files + next.liveFiles() > MAX_FILES          // where choose stops
```

**The wrong guess** was that the price is a longer list. That is small: 5 KB more for each append at a million files. The price is that the catalog is not the only one that merges.
In every commit but a fast append, Iceberg's `ManifestMergeManager` packs neighbouring manifests into bins of the target size. It then merges each bin, however few its manifests,
except the newest, which waits for 100. So manifests well under the target last only until they fill one bin. Beyond that the next stock commit rewrites nearly the whole table, and the
owner has no memory to check it. It gets 413, the list stays as it was, and every later one gets 413 too. With more memory it would land, and bring the large manifests back.
A test at 50,000 files would have passed, and shown a gain of three times.

So the catalog and the library must go by one size, and the library knows only bytes. Waybill's Java client merges with the same library in its standard commits. Switching that off there would leave stock writers with the 413.
Splitting large manifests that a table already has would provoke the same merge.

**One smaller target for both** works: a compaction costs about the same at a million files as at 50,000. Its price is in the last column. Bins now fill often, and the stock
commit that comes next merges what the catalog has not merged yet. But the right target depends on the size of an entry. With random bounds on columns of eight bytes:

| Columns with statistics | 0 | 2 | 10 | 30 | 100 |
| --- | --- | --- | --- | --- | --- |
| Bytes for an entry | 36 | 76 | 218 | 573 | 1,929 |
| Entries in 8 MB | 233,000 | 110,000 | 38,000 | 15,000 | 4,300 |

From about 20 columns on, the default is right already. At 100 columns, 512 KB would make a list of nearly 4,000 manifests for a million files.

| How all writers could get that target | The objection |
| --- | --- |
| [Show](shown-properties.md) one that follows the number of columns | It misses the case that was reported, a writer that sends no statistics, unless the table is narrow too |
| Show one that follows the head's manifests | A load reads no list. The size of an entry would have to be in the table's rows, behind a cluster format |
| The catalog stores the property, when a merge first passes the bound | It would change an owner's table unasked, and must undo that when entries grow |
| Show `commit.manifest-merge.enabled=false` | The catalog merges only in lists that it writes, so a table with only strict row deltas would never be merged |

At the time, the merger stayed as it was, and the second row looked like the one to build.

**Also seen.** For one compaction the owner opened five times the manifest's bytes, though it needs the old one and the new one only once each. A file above 256 KB is read from storage again in each pass.

## The second try: the catalog merges alone

The fourth row was built instead. A shown target needs the size of an entry in the table's rows, and still leaves stock appends to merge 18,000 to 37,000 entries whenever a bin fills. A hot table has
32 to 96 small manifests of about 8 KB each, which alone overflow a bin of 512 KB, so all 40 of its writers would merge at once. With merging off, no stock append rewrites anything, and the catalog may count entries.

The objection to that row took one rule. On a large table the catalog also writes the list of a strict Java commit, whenever it has something to merge or split.

| Question | Answer | Rejected |
| --- | --- | --- |
| Which tables? | Those whose main has over 20,000 files. Below that no manifest can be too long, and the library's one merge is cheap | All tables: every reply would have a shown property, and the nodes would do all merging |
| By what count? | The one in the head's row, which comes from its list. It is at hand in every load and commit | The summary's total. A writer that drops it would turn merging back on, and close the table with 413 |
| When? | From cluster format 4 | Sooner: a node of 0.5.0 shows nothing, and its clients would pack the pieces together |
| How do our own appenders learn it? | A large table's receipt compares the shown set. They load nothing, and their next overwrite would have merged the whole table | |

`LargeTablesBenchmark`, with commits of 500 files, in one process that saw three cores of a busy machine. Storage and the ledger are in memory, and a time includes the client's work. Each variant ran once,
and each figure is the median of nine commits, with the worst after it, in ms. "8 MB" is the same build with `-Dunbounded=true`.

| Columns with statistics | Manifests | Files | List | Append | Stock append | Compaction |
| --- | --- | --- | --- | --- | --- | --- |
| 0 | 8 MB | 50,000 | 32 | 20; 35 | 70; 87 | 454; 493 |
| | | 1,000,000 | 13 | 16; 18 | 126; 157 | **4,797; 6,904** |
| | 10,000 files | 50,000 | 23 | 21; 25 | 64; 77 | 175; 211 |
| | | 1,000,000 | 128 | 16; 19 | 99; 120 | **229; 273** |
| 10 | 8 MB | 50,000 | 11 | 54; 250 | 267; 4,151 | 2,337; 4,225 |
| | | 1,000,000 | 63 | 31; 66 | 131; 2,597 | 1,543; 1,983 |
| | 10,000 files | 50,000 | 23 | 27; 32 | 75; 103 | 426; 514 |
| | | 1,000,000 | 128 | 32; 44 | 132; 209 | 593; 758 |

So at a million files a commit takes 0.8 to 1.8 times as long as at 50,000. The machine's load rose during the third pair of rows, so those compare poorly. Their stock appends of 2.6 and 4.2 s are probably the library's own merges.

**What is left.** Files that are scattered over all manifests still cost the whole table, as Iceberg's format demands. Manifests of an earlier spec are not split. A table object that was loaded
while its table was small merges once, and may get 413. So does every stock commit after an owner sets `commit.manifest-merge.enabled=true` on a large table.

## The census of a table at rest

A census and the files' notes last a day, so the first commit after an idle day read every manifest. A nightly job met that every night.

| Option | Verdict |
| --- | --- |
| Skip the census for a file that storage dates after the last commit | No. A rerun that writes the same name again would double its rows |
| Read only the manifests of the new file's partition | No. One path may come with another partition |
| Keep the hashes as rows, or in a file of storage | Not built. Either is a new format, with garbage of its own |
| Go on renewing it while the table rests | Chosen, for tables of over 10,000 files and for 35 days |

A snapshot's files never change, so a renewal of the same snapshot copies the old notes and reads no storage. It costs the log 8 bytes a file every 16 to 22 hours. After two idle days at a million files, the slowest of
nine appends took 21 to 113 ms in the four runs above. The wait that this replaces was not timed again.
