/*
 * May a commit's marks be written while its files are? Today it writes its files, is synced, and is then marked.
 *
 * The model follows one commit until the power fails. Each disk may then forget the entry, and any majority may return. Three
 * things must hold: an acknowledged commit is in any log that serves, no log that serves names a missing file, and a cluster
 * whose disks forgot nothing serves again.
 *
 * Each macro that starts with NO_ is one way to overlap the two waits, and ./check requires a counterexample for it.
 *   NO_FILES_FIRST   the entry is appended and marked while its files are written
 *   NO_SYNC_FIRST    the mark is written ahead, and the entry is appended once its files are there
 *   NO_FIRM_MARK     the same, and a mark that no voter's log reaches is given up
 */
#define in(set, v) (((set) >> (v)) & 1)
#define most(set) (2 * (in(set, 0) + in(set, 1) + in(set, 2) + in(set, 3) + in(set, 4)) > NODES)

#ifdef NO_FILES_FIRST
#define mayAppend true
#else
#define mayAppend files
#endif

#if defined(NO_SYNC_FIRST) || defined(NO_FIRM_MARK)
#define mayMark(v) true
#else
#define mayMark(v) (in(synced, v) && most(synced))
#endif

#ifdef NO_FIRM_MARK
#define marksCount (returned != VOTERS)
#else
#define marksCount true
#endif

/* Bit sets of voters. */
byte synced, marked, kept, returned;
bool files, acknowledged;

active proctype commit() {
  byte v;
  do
  :: files = true
  :: atomic { select(v : 0 .. NODES - 1); synced = synced | (mayAppend -> 1 << v : 0); v = 0 }
  :: atomic { select(v : 0 .. NODES - 1); marked = marked | (mayMark(v) -> 1 << v : 0); v = 0 }
  :: files && most(synced & marked) -> acknowledged = true
  :: break
  od;

  select(kept : 0 .. VOTERS);
  kept = kept & synced;
  select(returned : 0 .. VOTERS);

  /* The longest log that has returned wins, unless a voter's mark is beyond it. */
  if
  :: !most(returned)
  :: else ->
     if
     :: (kept & returned) != 0 -> assert(files)
     :: (kept & returned) == 0 && (marked & returned) != 0 && marksCount -> assert(kept != synced)
     :: else -> assert(!acknowledged)
     fi
  fi
}
