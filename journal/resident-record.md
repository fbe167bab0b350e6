# Keeping each table ready on its owner

## The problem

A commit of the peak's mix took 3.2 to 4.2 ms of the nodes' CPU, against a floor of about 0.7. Two rounds of tuning had found a flat profile.
Counting showed why: a commit with its 2.7 loads made 138 ledger reads and allocated 680 KB or more, because each request found its table again from rows.
The aim was half the CPU, 20 reads and 200 KB.

## Counting first

`CommitCostTest` serves one request at a time on a node in memory, and states its reads, edits and storage requests exactly. Allocation repeats to within 4 KB, since
tests run with only the C1 compiler, and has a ceiling 10% above. It includes the ledger and storage in memory, and leaves out HTTP, signing, the log and the other nodes.
The test's own append follows a load that asks for no file, so it writes no metadata file.

The twelve rules that were added since 0.5.0 had cost almost nothing: between 2 reads fewer and 3 more. Of a stock append's 76 reads, 21 were of snapshots' lineage, 18 of the same two rows of inherited
properties, 13 of guards' rows that did not exist, and 4 of the head.

## What each change gained

Ledger reads, and then KB allocated. Edits and storage requests did not change.

| Request | 0.5.0 | Before | Stamps and recent snapshots | Fewer copies | Directory's row; `main` from rows |
| --- | --- | --- | --- | --- | --- |
| Our append | 48; 233 | 46; 228 | 15; 221 | 15; 175 | 14; 177 |
| Our load | 12; 23 | 12; 24 | 2; 21 | 2; 21 | 2; 21 |
| Stock append | 76; 399 | 76; 390 | 18; 347 | 18; 288 | 17; 290 |
| Stock load | 12; 14 | 12; 14 | 2; 9 | 2; 11 | 2; 11 |
| Row delta | 75; 499 | 75; 493 | 23; 447 | 23; 372 | 21; 369 |
| Overwrite | 71; 489 | 74; 487 | 22; 442 | 22; 355 | 21; 353 |
| Expiry | 46; 219 | 46; 215 | 17; 191 | 17; 191 | 17; 194 |
| Wide: our append | 48; 342 | 46; 341 | 15; 327 | 15; 248 | 14; 246 |
| Wide: stock append | 76; 467 | 76; 456 | 18; 415 | 18; 330 | 17; 330 |
| Wide: stock load | 12; 14 | 12; 14 | 2; 9 | 2; 9 | 2; 11 |
| Managed: our append | 50; 234 | 48; 230 | 15; 215 | 15; 173 | 14; 175 |
| Managed: stock append | 100; 412 | 102; 408 | 18; 349 | 18; 291 | 17; 289 |
| Managed: stock load | 16; 19 | 16; 20 | 2; 9 | 2; 9 | 2; 9 |
| Cold: our append | 65; 339 | 63; 338 | 55; 335 | 55; 274 | 45; 272 |
| Cold: stock append | 95; 523 | 97; 519 | 71; 502 | 71; 417 | 52; 397 |
| Cold: stock load | 21; 90 | 23; 94 | 19; 92 | 19; 97 | 19; 96 |

- **Stamps and recent snapshots** landed together. By the rows that are no longer read, a stock append's 58 divide into 18 for the recent snapshots and the draft's refs, 18 for inherited
  properties, 13 for the guards' quiet rows, 5 for the name and the cluster's rows, and 4 for the head.
- **Fewer copies.** `InputStream.readNBytes` takes 16 KB for the shortest file, and a stock commit called it four times. A new manifest was parsed and inflated again just after it was written. Its header,
  which holds the table's schema, was copied four times. `JsonNode.toString` makes new buffers on each thread, and each request has its own.
- The head is read once after each commit, by whichever request comes next. Here that is the load.

## The roofline

The reads that are left in an append, and why:

| Reads | Of | Why it stays |
| --- | --- | --- |
| 1 | The key's record | It is new each time |
| 5 | Deletion locks: two areas and three files | The files are new. `SparseRows` answers most from the heap |
| 2 | Notes: the new file's, and the table's doomed files | Every commit changes their family |
| 1 | Whether the new snapshot's id is barred | It is new each time, and reaches RocksDB |
| 4 | The census's note and its snapshot, before the lock and under it | A note lapses without a new stamp |
| 1 | The name, as a condition | It could come from `Naming` |

Six of these have keys that nobody has seen before, so about 6 is the floor for these rules, and 1 for a load (its client's claim to a turn). The files and the command of an append
are about 12 KB by estimate, so allocation is still over ten times its floor. No site in the product has more than 3% of it now.

An append of 100 files with statistics for 28 columns makes 212 reads, two for each file, and allocates 4.1 MB. Of that 29% is the body's JSON tree, 18% Iceberg's parser of data files,
17% the request's fingerprint and 10% the file guard. Nothing here helps those.

Reads were 7% of the nodes' CPU, so removing them all could never halve it. Their number was a sign of the general code around them, and that code still runs.

## The nodes' CPU

The aim of half is missed: **a commit takes about 6% less CPU at `85ea02d3` than in 0.5.0**, 4.34 ms against 4.60. **The resident record alone gains about 2%**, which is near the noise. The shares of the profiles had suggested 5 to 10% for it.

### Method

A quarter of the peak's mix with slow blobs, on about 2,000 tables: 1,008 commits and 1,012 loads a second. The nodes have their default settings and the tables the generator's usual consent to rebase (no `--defaults`).
The three nodes have 4 GB heaps, two carriers each, and share a few cores. Their compilers, the generator and the blob service have the rest of 16. A run rehearses for 25 s, warms up for 30 s, is pinned from the 22nd of those, and is timed for 25 s.
CPU is the nodes' user and kernel time without their compilers, for a commit with its loads. Two such clusters ran side by side on an otherwise idle virtual machine with 32 AMD EPYC cores. The builds took turns, older first, three times.

The rule was set beforehand. A run is void if its report says so, if it lands under 97% of what is offered (*behind*), if the nodes' cores are over 95% busy (*full*), or if their compilers use over a fifth as much as their other threads (*compiling*).

Save the script at the end of this file as `one.py` in each checkout, and run this in each in turn. It takes about two minutes. The second argument is the nodes' number of cores.

```sh
./waybill build; python3 one.py 0 4 & python3 one.py 1 5; wait
```

Each cluster leaves its report in `cost0/r.json` or `cost1/r.json`, and beside it `u.json`: the cores that the nodes used, those that their compilers used, and those that they had. CPU for a commit is the first over `commits_per_s`.

A first try gave each run 110 s, without having timed one. All six were stopped before their reports.

### 0.5.0 (`f051ea10`) against `85ea02d3`

Each build ran its own generator, and the newer learns tables' owners as the shipped HAProxy now does (`0366c592`). **That gain is included**, as is the cost of every rule added since 0.5.0.
Counts are ledger reads, ledger writes, forwards and KB allocated for a commit; 0.5.0 has none. Those that gave up are commits in the timed part. No run broke a promise.

| Cores | Turn | Build | Void | CPU, ms | With compilers | Cores used | Commits a second | Gave up | Append p99, ms | Load p99, ms | Storage requests | Counts |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 5 | 1 | 0.5.0 | Behind, full, compiling | 8.34 | 10.02 | 4.93 | 592 | 893 | never | 17,351 | 12.13 | |
| 5 | 1 | `85ea02d3` | | **4.31** | 4.80 | 4.34 | 1,008 | 0 | 735 | 143 | 5.61 | 37.5; 12.9; 0.11; 625 |
| 5 | 2 | 0.5.0 | | **4.60** | 5.06 | 4.65 | 1,011 | 0 | 705 | 128 | 5.61 | |
| 5 | 2 | `85ea02d3` | | **4.34** | 4.79 | 4.37 | 1,008 | 0 | 628 | 100 | 5.63 | 37.3; 12.9; 0.11; 625 |
| 5 | 3 | 0.5.0 | | **4.60** | 5.06 | 4.63 | 1,006 | 0 | 707 | 117 | 5.63 | |
| 5 | 3 | `85ea02d3` | | **4.45** | 4.92 | 4.49 | 1,008 | 1 | 692 | 108 | 5.61 | 37.5; 12.8; 0.11; 623 |
| 4 | 1 | 0.5.0 | Behind, full, compiling | 11.00 | 13.75 | 3.95 | 359 | 4,548 | never | never | 13.06 | |
| 4 | 1 | `85ea02d3` | Full | 3.85 | 4.42 | 3.96 | 1,030 | 1 | 3,518 | 2,107 | 5.52 | 41.4; 12.9; 0.12; 682 |
| 4 | 2 | 0.5.0 | Behind, full, compiling | 5.40 | 6.65 | 3.98 | 736 | 15 | 21,610 | 11,256 | 7.07 | |
| 4 | 2 | `85ea02d3` | Full | 3.81 | 4.27 | 3.89 | 1,020 | 0 | 963 | 355 | 5.60 | 38.6; 12.9; 0.12; 630 |
| 4 | 3 | 0.5.0 | Full | 3.85 | 4.36 | 3.89 | 1,009 | 0 | 2,888 | 1,504 | 5.50 | |
| 4 | 3 | `85ea02d3` | Behind, full, compiling | 5.35 | 6.70 | 3.99 | 745 | 18 | 19,186 | 6,533 | 7.31 | 61.1; 15.0; 0.36; 931 |

- The gain is 3 to 6%, and rests on two valid runs of 0.5.0 and three of the newer build. The p99s overlap, and storage requests are the same.
- During 0.5.0's first turn the machine's CPUs waited 52 s for their host, against 1 to 10 s in the others. Its collapse there may be the host's doing.
- Four cores are too few for this rate, so all of those runs are void. Where both builds kept up on four they cost the same, 3.8 to 3.9 ms, and each fell behind at least once with a quiet host. These runs show no gain in capacity.
- The compilers still used half a core in the valid runs, so the JVMs had not quite finished.
- One commit gave up in a valid run. That turn's errors, for both clusters, included Iceberg's "Snapshot ... is not an ancestor of ...", which 0.5.0's void runs showed too. The cause was not traced.

### The resident record alone: `2dabee18` against `8d845bce`

These are the commits just before and after "Stamps and recent snapshots" and "Fewer copies". Neither generator learns owners. The method and the rule are the same, with six cores in place of four (`one.py 0 6`). No run broke a promise.

| Cores | Turn | Build | Void | CPU, ms | With compilers | Cores used | Commits a second | Gave up | Append p99, ms | Load p99, ms | Storage requests | Counts |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 5 | 1 | Before | Behind, full, compiling | 8.81 | 10.77 | 4.83 | 548 | 5,479 | never | never | 10.86 | 198.9; 16.6; 3.12; 1,511 |
| 5 | 1 | After | | **4.55** | 5.07 | 4.59 | 1,010 | 0 | 1,116 | 407 | 5.59 | 38.4; 12.8; 1.73; 654 |
| 5 | 2 | Before | | **4.57** | 5.07 | 4.69 | 1,028 | 0 | 1,441 | 584 | 5.60 | 103.6; 12.9; 1.76; 767 |
| 5 | 2 | After | | **4.51** | 4.99 | 4.55 | 1,009 | 0 | 724 | 142 | 5.61 | 38.0; 12.8; 1.74; 656 |
| 5 | 3 | Before | | **4.70** | 5.16 | 4.74 | 1,010 | 0 | 753 | 154 | 5.59 | 101.7; 12.8; 1.72; 752 |
| 5 | 3 | After | | **4.59** | 5.04 | 4.62 | 1,008 | 0 | 774 | 122 | 5.61 | 37.6; 12.9; 1.76; 650 |
| 6 | 1 | Before | | **5.15** | 6.01 | 5.60 | 1,088 | 12 | 18,743 | 7,512 | 6.35 | 138.4; 12.0; 2.68; 968 |
| 6 | 1 | After | | **4.86** | 5.33 | 4.89 | 1,007 | 0 | 641 | 97 | 5.64 | 38.1; 12.9; 1.74; 650 |
| 6 | 2 | Before | | **4.96** | 5.41 | 5.00 | 1,008 | 0 | 656 | 104 | 5.62 | 101.8; 12.8; 1.75; 748 |
| 6 | 2 | After | | **4.86** | 5.25 | 4.90 | 1,009 | 0 | 608 | 78 | 5.65 | 37.6; 12.9; 1.74; 650 |
| 6 | 3 | Before | | **4.90** | 5.37 | 4.94 | 1,008 | 0 | 667 | 79 | 5.63 | 102.2; 12.8; 1.70; 748 |
| 6 | 3 | After | | **4.79** | 5.26 | 4.82 | 1,006 | 0 | 717 | 82 | 5.65 | 37.8; 12.9; 1.76; 651 |

- Reads fell from 102 to 38 and allocation from 750 to 650 KB. CPU fell by 1 to 2% in each of the four pairs of the second and third turns. On five cores the ranges overlap.
- In the first turn of the older build the machine's CPUs waited 245 s for their host, against 1 to 21 s in the others. Its run on six cores passes the rule, but was working off a backlog, so the 2% leaves it out. The rule should also have voided a run that lands far more than is offered.
- One build costs about 6% more on six cores than on five, so compare only runs with the same cores.
- `85ea02d3` took about 0.2 ms less than `8d845bce`, with 0.11 forwards for 1.74. That suggests that going straight to owners is the larger gain, but those two did not take turns, and other commits lie between them.

### Counts of the whole mix

The valid runs of `85ea02d3` made 37 reads and allocated 625 KB for a commit. Earlier, one short run on a shared machine gave counts for the whole mix, with requests going straight to their owners too: a tenth of the peak on 801 tables, for 20 s after 27 s of warming up.
The nodes' counters showed **42 reads and 724 KB for a commit**, with its loads, retries and background work. So both aims are missed. The nodes were still working off a backlog from their start, in which two commits gave up.
The test's kinds of request explain only about half of those reads, and I have not found out where the rest come from.

## Options

| Option | Verdict |
| --- | --- |
| One record that the applier updates | The applier would need Iceberg's rules, and a table's lock on the log's thread. Not built |
| One stamp for each table, carried forward by the owner's own command | The owner must then tell its own changes from others' in the same stripe, between the apply and the verdict, with queued versions behind. Not built |
| Trust the head: take all of a table's rows to be a function of its version | False for censuses, the collector's rows and footprints, and nothing would catch the next exception. Used only for snapshots and refs, which only drafts write |
| **A stamp for each kind of row in a stripe of tables** | Chosen. A commit leaves the guards' kinds alone, so nothing is carried forward, and a stripe's other tables seldom touch them. It takes 0.5 MB for each replica, and two stores for each edit |
| One new stamp after each write | Wrong. Between the write and the stamp a reader could see one row of a command, and then a remembered value from before it. So a family has no stamp during a write |
| Each derivation declares the tags that it reads | A forgotten tag would be a wrong answer. `RememberingLedger` notes the reads itself |
| Remember notes | They lapse by time. Only their absence is remembered |
| Remember all of a table's barred snapshot ids by one scan | It would save the one read that always reaches RocksDB, 0.7% of a profile. Each expiry leaves a tombstone in that range, so the scan may cost more. Not tried |
| Keep the finished reply | A stock load now allocates 9 to 11 KB in all, and rendering was 0.8% of a profile, since history is already kept compressed. Not built |
| Keep the encoded list entries and the manifest's header | Writing lists was 0.7% of that profile and building manifests 1.1%. Not built |

That profile was of three overloaded nodes on a busy machine, before their compilers had finished, so it only ranks.

## What went wrong

- The first slots were chosen by the derivation's identity hash, which would have made the simulation's runs differ. A derivation now has a name.
- The nodes' counters wrap `Rows`, and that wrapper did not pass stamps on. It would have been safe, and have turned all of this off on real nodes while the test still passed. The test now counts through the same wrapper.
- I took the footprint that a commit reads for one of the table's rows. It is in the shared index, whose stamp any table's new directory changes, so that read comes back where partitions are often new.

## Checks

`RememberedReadsTest` and `ResidentStateTest` compare remembered answers with the rows. Each of seven guards was taken out in turn, and one of them failed each time. In the simulation a node may find any stamp gone,
and the rows move on between a stamp and its read. A planted ledger whose stamps miss some changes breaks `FRESH_READS` at the second seed.

## Memory

A table in use takes about 1.5 KB for its quiet rows and four times its last two snapshots' JSON, which count towards `cache.size`. The node's derivations have one slot for each 32 KB of `cache.size`, and
are not counted in it. Ordinary names fill 1% more, and the longest an eighth.

## The script that timed the nodes

For Linux with 32 cores.

```python
import glob,json,os,subprocess as S,sys,time
i,n=map(int,sys.argv[1:]);d=f'cost{i}';os.makedirs(d,exist_ok=True)
w=json.load(open('workloads/peak-steady-slow-blobs.json'))
w.update(duration_s=55,warmup_s=30);w['tables']['regular']['count']=8000
json.dump(w,open(d+'/w.json','w'))
c=sorted(os.sched_getaffinity(0))[16*i:16*i+16];os.sched_setaffinity(0,c)
o='-XX:ActiveProcessorCount=2 -Djdk.virtualThreadScheduler.parallelism=2 -XX:ParallelGCThreads=2 -XX:CICompilerCount=6 -XX:-UseDynamicNumberOfCompilerThreads -Xmx4g'
p=S.Popen(f'./waybill bench {d}/w.json --scale 0.25 --rehearse 25 --json {d}/r.json --worker-option=-Xmx6g --worker-option=-Xmn2g'.split()+['--node-option='+x for x in o.split()],stdout=S.PIPE,stderr=S.STDOUT,text=True)
def rd(f):
 try:return open(f).read()
 except OSError:return ''
def ticks(k):return sum(map(int,rd(k+'/stat').split(')')[-1].split()[11:13]))/100
def family(q):return [q]+[x for f in glob.glob(f'/proc/{q}/task/*/children') for k in rd(f).split() for x in family(k)]
def cpu():
 t=j=0
 for q in family(p.pid):
  node='\0serve\0' in rd(f'/proc/{q}/cmdline');t+=node*ticks(f'/proc/{q}')
  for k in glob.glob(f'/proc/{q}/task/*'):
   jit='CompilerThre' in rd(k+'/comm');j+=node*jit*ticks(k)
   try:os.sched_setaffinity(int(k.split('/')[-1]),c[:n] if node and not jit else c[n:])
   except OSError:pass
 return t-j,j,time.time()
for l in p.stdout:
 if 'Running for' in l:break
else:sys.exit(l)
time.sleep(22);cpu();time.sleep(9);a=cpu();time.sleep(24);b=cpu()
print(p.stdout.read()[-200:]);p.wait()
json.dump([(b[k]-a[k])/(b[2]-a[2]) for k in(0,1)]+[n],open(d+'/u.json','w'))
```
