/*
 * Can a disk that forgets a vote, and nothing that a mark would show, undo an election?
 *
 * A winner appends an entry of its term at once, which outranks every entry of an earlier term. So Raft is safe only if,
 * while a disk holds that entry, no majority is free to follow an earlier leader or to elect another in the same term.
 * The model checks that for one election, which node 0 stands in. A term is EARLIER than that one, the one that is
 * CONTESTED, or LATER. A node at the contested term has used up its vote there.
 *
 * RESTARTS bounds the restarts of all nodes together, and any of them may take the disk back. Each macro that starts
 * with NO_ takes one part of the rule out, and ./check requires a counterexample for it.
 */
#define EARLIER 0
#define CONTESTED 1
#define LATER 2

#define in(set, v) (((set) >> (v)) & 1)
#define size(set) (in(set, 0) + in(set, 1) + in(set, 2) + in(set, 3) + in(set, 4))
#define most(set) (2 * size(set) > NODES)
#define max(a, b) ((a) > (b) -> (a) : (b))
#define self (1 << _pid)

/* On the disks: each node's term, and who holds the winner's entry. In storage: the last term that is reserved. */
byte term[NODES], holders, reserved = EARLIER;

/* Who has restarted and takes no part yet, and the trusted voters whose terms each of those has taken so far. */
byte waiting, witnesses[NODES];

/* The candidate's poll: who has voted, who is being asked again, and who has answered that. */
byte voted, askedAgain, repeated;
bool stood, standing, leading;
byte restarts;
hidden byte i, earlier;

#ifdef NO_RESERVATION
#define mayVote (!in(waiting, _pid))
#else
#define mayVote (!in(waiting, _pid) && reserved >= CONTESTED)
#endif

#ifdef NO_OVERLAP
#define ENOUGH 1
#else
#define ENOUGH (NODES - NODES / 2)
#endif

inline checkSafety() {
  earlier = 0;
  for (i : 0 .. NODES - 1) { earlier = earlier | (term[i] == EARLIER && !in(waiting, i) -> 1 << i : 0) }
  assert(holders == 0 || !most(earlier))
}

inline takePart() {
  waiting = waiting & ~self; witnesses[_pid] = 0;
  checkSafety()
}

inline endPoll() {
  standing = false; voted = 0; askedAgain = 0; repeated = 0
}

inline restart() {
  restarts++;
  if
  :: _pid == 0 -> leading = false; endPoll()
  :: else
  fi;
#ifndef NO_SAME_LIFE
  voted = voted & ~self; askedAgain = askedAgain & ~self;
#endif
  waiting = waiting | self; witnesses[_pid] = 0
}

#define ask(w) d_step { in(waiting, _pid) && in(VOTERS & ~waiting & ~witnesses[_pid], w) -> \
  witnesses[_pid] = witnesses[_pid] | (1 << w); term[_pid] = max(term[_pid], term[w % NODES]) }

active [NODES] proctype voter() {
  do
  :: d_step { _pid == 0 && reserved < LATER -> reserved++ }

  /* The election. A voter that has forgotten its vote may give it again. */
  :: d_step { _pid == 0 && !stood && mayVote && term[0] == EARLIER ->
       stood = true; standing = true; term[0] = CONTESTED; voted = 1; repeated = 1 }
  :: d_step { standing && mayVote && term[_pid] == EARLIER -> term[_pid] = CONTESTED; voted = voted | self }
#ifdef NO_ONE_ROUND
  :: d_step { _pid == 0 && standing -> askedAgain = voted }
#else
  :: d_step { _pid == 0 && standing && most(voted) -> askedAgain = voted; repeated = 1 }
#endif
  :: d_step { standing && mayVote && in(askedAgain, _pid) && term[_pid] <= CONTESTED ->
       term[_pid] = CONTESTED; repeated = repeated | self }
  :: d_step { _pid == 0 && standing && most(repeated) -> endPoll(); leading = true; holders = 1; checkSafety() }
  :: d_step { leading && !in(waiting, _pid) && term[_pid] <= CONTESTED -> term[_pid] = CONTESTED; holders = holders | self }

  /* Faults. */
  :: d_step { restarts < RESTARTS -> restart() }
  :: d_step { restarts < RESTARTS -> term[_pid] = EARLIER; holders = holders & ~self; restart() }

  /* A restarted voter takes the term of enough trusted voters, or of all at one moment, or skips all that are reserved. */
  :: ask(0) :: ask(1) :: ask(2) :: ask(3) :: ask(4)
  :: d_step { size(witnesses[_pid]) >= ENOUGH -> takePart() }
  :: d_step { in(waiting, _pid) -> for (i : 0 .. NODES - 1) { term[_pid] = max(term[_pid], term[i]) }; takePart() }
#ifdef NO_SKIPPING
  :: d_step { in(waiting, _pid) -> takePart() }
#else
  :: d_step { in(waiting, _pid) -> term[_pid] = max(term[_pid], reserved); takePart() }
#endif
  od
}
