# A commit stays on a node that owned its table only for a moment

**Open.** No answer is wrong.

- **Seen.** A table took 60 appends a second through its owner, and the link between the two followers was cut. From 4 s later, one more writer appended through the other follower.
  One of its commits took 20 s and got 503, "Other commits keep getting to the table first". Its others took about 0.12 s.
- **First guess, wrong.** That the new flags in echoes, or the accept queue, had broken the relay through the leader. The same script had held earlier in the day, and then failed once.
  Six runs of each release side by side, on a busy machine, failed 4 times on 0.5.0 and 3 times on 0.6.0.
- **Cause, from reading.** Pings fail sooner than echoes show a cut, and only a cut turns the relay on. In between, the follower takes the owner for dead, and prepares the commit itself.
  The table goes back to its owner within seconds, but nothing tells a commit that is under way, so it loses races for all of its 20 s.
- **Not built.** A commit that has lost a race could ask whether its node still owns the table, and go back to the router if not. Relaying pings while echoes are only suspect would narrow the gap, and not close it.
