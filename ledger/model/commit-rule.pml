/*
 * When may a leader acknowledge an entry, if disks can go back in time and writes to storage can land late?
 *
 * An entry commits when a majority has synced it and stored a mark of it, or when every voter has synced it under an
 * opening note. Raft is safe as long as those whom the leader counted never vote for a log without the entry. So the
 * model checks that none of them is ever free to, unless the entry was committed unmarked and at some moment no disk
 * held it.
 *
 * It follows one leader's term and one entry. A log is a length: BEFORE the last change of voters, with that CHANGE,
 * or with the ENTRY too. Other leaders appear only through what they can do: any node that may follow can be sent the
 * next entry at any time. A reply that is late or lost is a step that is taken late or never.
 *
 * RESTARTS, REOPENINGS (at most 2) and LATE_WRITES bound those steps over all nodes. MARKS lets the entry be marked too.
 * Each macro that starts with NO_ takes one part of the rule out, and ./check requires a counterexample for it.
 */
#define BEFORE 0
#define CHANGE 1
#define ENTRY 2

/* VOTERS and FORMER are bit sets of the NODES. If they are equal, the change is long past. Node 0 leads. */
#define in(set, v) (((set) >> (v)) & 1)
#define size(set) (in(set, 0) + in(set, 1) + in(set, 2) + in(set, 3) + in(set, 4))
#define all(set, voters) (((set) & (voters)) == (voters))
#define most(set, voters) (2 * size((set) & (voters)) > size(voters))
#define max(a, b) ((a) > (b) -> (a) : (b))
#define START (FORMER == VOTERS -> CHANGE : BEFORE)

mtype = { trusted, floored, waiting };

typedef Node {
  /* On its disk. */
  unsigned log : 2 = START;

  /* In its memory. */
  mtype state = trusted;
  unsigned floor : 2;
  unsigned lastNote : 2 = 1;  /* the highest opening note that it knows to be stored */
  bool open = true;           /* whether its syncs count under that note */
  bool behindItsMark;
  unsigned heard : 5;         /* only under NO_SINGLE_MOMENT: who has answered its survey */

  /* In storage, where each has a name of its own. Only two closings of one note can replace each other. */
  unsigned mark : 2 = START;
  unsigned opened : 2 = 1;
  unsigned closed : 2;
  unsigned closedAt : 2;      /* the end of the log, in the closing mark of that note */

  /* On their way to storage, which they may reach after the node has restarted. */
  unsigned opening : 2;
  unsigned closing : 2;
  unsigned closingMark : 2;

  /* Whether it is open under the note that the leader knew when it appended the entry. */
  bool known
};

Node node[NODES];
byte appended = CHANGE, restarts, reopenings, lateWrites;

/* Bit sets: what the leader has heard, and who has been free to vote against that. */
byte markedChange = (FORMER == VOTERS -> VOTERS : 0), markedEntry, vouched, forgot;
bool leading = true, committedUnmarked, goneFromEveryDisk;
hidden byte i, longest, holders;

#define me node[_pid]
#define self (1 << _pid)
#define least max(me.log, me.floor)
#define itsVoters (least == BEFORE -> FORMER : VOTERS)
#define followsLeader (leading && me.state != waiting)

inline checkSafety() {
  assert(!committedUnmarked || forgot == 0 || goneFromEveryDisk)
}

/* The node may now vote for any log that reaches its own and its floor. */
inline mayVote() {
  assert(least >= CHANGE || !in(markedChange, _pid));
  assert(least == ENTRY || !in(markedEntry, _pid));
  forgot = forgot | (least < ENTRY -> vouched & self : 0);
  checkSafety()
}

inline stopVouching() {
  me.open = false; me.known = false
}

#ifdef NO_OPENING_NOTES
#define unclosed false
#else
#define unclosed (me.closed < me.opened)
#endif

/* The disk keeps any part of its log. A node that is down is one that takes no steps, so it starts again at once. */
inline restart(kept) {
  restarts++;
  leading = leading && _pid != 0;
  stopVouching();
  me.log = kept; me.heard = 0; me.lastNote = me.opened;
  holders = 0;
  for (i : 0 .. NODES - 1) { holders = holders | (node[i].log == ENTRY) }
  goneFromEveryDisk = goneFromEveryDisk || (committedUnmarked && !holders);
  /* It reads only the closing of its highest note. That shows a rollback, but is no floor, since it may be uncommitted. */
  me.behindItsMark = me.log < me.mark || (!unclosed && me.log < me.closedAt);
  me.floor = (me.log < me.mark -> me.mark : BEFORE);
  if
  :: me.behindItsMark || unclosed -> me.state = waiting
  :: else -> me.state = trusted; mayVote()
  fi
}

inline takeFloor(length) {
  me.floor = max(me.floor, length); me.behindItsMark = false; me.heard = 0;
  if
  :: me.log >= me.floor -> me.state = trusted; me.floor = BEFORE
  :: else -> me.state = floored
  fi;
  mayVote()
}

inline storeClosing(note, covered) {
#ifdef NO_NUMBERS
  me.closed = me.opened; me.closedAt = covered
#else
  me.closedAt = (note >= me.closed -> covered : me.closedAt);
  me.closed = max(me.closed, note)
#endif
}

/* A witness has stopped vouching, so it holds whatever the asker's forgotten syncs can still help to commit. */
#ifdef NO_CLOSED_WITNESS
#define isWitness(w) (node[w].state == trusted)
#else
#define isWitness(w) (node[w].state == trusted && !node[w].open)
#endif
#define lacksOnlyANote (me.state == waiting && !me.behindItsMark)
#define askWitness(w) d_step { lacksOnlyANote && in(itsVoters, w) && isWitness(w % NODES) -> takeFloor(node[w % NODES].log) }
#define askOne(w) d_step { lacksOnlyANote && in(itsVoters & ~me.heard, w) -> \
  me.heard = me.heard | (1 << w); me.floor = max(me.floor, node[w % NODES].log) }

#ifdef NO_FLOOR_BEFORE_CLOSING
#define mayClose (!me.open && me.closed < me.lastNote)
#else
#define mayClose (!me.open && me.closed < me.lastNote && me.state == trusted)
#endif

#ifdef NO_SYNCED_IN_CLOSING
#define synced me.mark
#else
#define synced me.log
#endif

#ifdef NO_NOTE_KNOWN_FIRST
#define noteCounts me.open
#else
#define noteCounts me.known
#endif

#define mayOpen (me.state == trusted && !me.open && reopenings < REOPENINGS)

active [NODES] proctype voter() {
  do
  :: d_step { me.state != waiting && me.log < appended -> me.log++; takeFloor(BEFORE) }

  /* A mark or a sync, and the leader's hearing of it. */
  :: d_step { followsLeader && me.log >= CHANGE && !in(markedChange, _pid) ->
       me.mark = max(me.mark, CHANGE); markedChange = markedChange | self }
  :: d_step { MARKS && followsLeader && me.log == ENTRY && !in(markedEntry, _pid) ->
       me.mark = ENTRY; markedEntry = markedEntry | self }
  :: d_step { followsLeader && me.log == ENTRY && noteCounts && in(VOTERS & ~vouched, _pid) -> vouched = vouched | self }

  /* Notes that storage confirms. */
  :: d_step { mayOpen -> reopenings++; me.lastNote++; me.opened = max(me.opened, me.lastNote); me.open = true }
  :: d_step { me.open -> stopVouching() }
  :: d_step { mayClose -> storeClosing(me.lastNote, synced) }

  /* Notes that it does not, and that land at any later time. */
  :: d_step { lateWrites < LATE_WRITES && mayOpen && me.opening == 0 ->
       lateWrites++; reopenings++; me.opening = me.lastNote + 1 }
  :: d_step { me.opening != 0 -> me.opened = max(me.opened, me.opening); me.opening = 0 }
  :: d_step { lateWrites < LATE_WRITES && mayClose && me.closing == 0 ->
       lateWrites++; me.closing = me.lastNote; me.closingMark = synced }
  :: d_step { me.closing != 0 -> storeClosing(me.closing, me.closingMark); me.closing = 0; me.closingMark = 0 }

  /* Faults. */
  :: d_step { restarts < RESTARTS -> restart(me.log) }
  :: d_step { restarts < RESTARTS && me.log == ENTRY -> restart(CHANGE) }
  :: d_step { restarts < RESTARTS && me.log > BEFORE && START == BEFORE -> restart(BEFORE) }

  /* A floor: from the leader that counts, from one witness, or from all voters as they were at one moment. */
  :: d_step { me.state == waiting && leading -> takeFloor(node[0].log) }
  :: askWitness(0) :: askWitness(1) :: askWitness(2) :: askWitness(3) :: askWitness(4)
  :: d_step { me.state == waiting ->
       longest = BEFORE;
       for (i : 0 .. NODES - 1) { longest = (in(itsVoters, i) -> max(longest, node[i].log) : longest) }
       if
       :: longest >= me.floor -> takeFloor(longest)
       :: else
       fi }
#ifdef NO_SINGLE_MOMENT
  :: askOne(0) :: askOne(1) :: askOne(2) :: askOne(3) :: askOne(4)
  :: d_step { me.state == waiting && all(me.heard, itsVoters) -> takeFloor(BEFORE) }
#endif
  od
}

/* A disk that went back to before the change would ask the former voters for its floor. */
#ifdef NO_MARK_OF_THE_CHANGE
#define allKnowTheVoters true
#else
#define allKnowTheVoters all(markedChange, VOTERS)
#endif

active proctype leader() {
  d_step { leading && node[0].log == CHANGE && most(markedChange, FORMER) && most(markedChange, VOTERS) && allKnowTheVoters ->
    appended = ENTRY; node[0].log = ENTRY;
    for (i : 0 .. NODES - 1) { node[i].known = node[i].open }
    skip }
  d_step { leading && all(vouched, VOTERS) -> committedUnmarked = true; checkSafety() }
}
