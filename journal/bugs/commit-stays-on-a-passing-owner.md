# A commit stayed on a node that owned its table only for a moment

No answer was wrong.

- **Seen.** A table took 60 appends a second through its owner, and the link between the two followers was cut. From 4 s later, one more writer appended through the other follower.
  One of its commits took 20 s and got 503, "Other commits keep getting to the table first". Its others took about 0.12 s.
- **First guess, wrong.** That the new flags in echoes, or the accept queue, had broken the relay through the leader. The same script had held earlier in the day, and then failed once.
  Six runs of each release side by side, on a busy machine, failed 4 times on 0.5.0 and 3 times on 0.6.0.
- **Cause.** Pings fail sooner than echoes show a cut, and only a cut turns the relay on. In between, the follower takes the owner for dead, and has the commit prepared by itself or by the leader.
  The table went back to its owner within seconds, but nothing told a commit that was under way, so it lost races for all of its 20 s. The same could follow any node's return, or a change of weights.
- **Fix.** The node that received a request sends it again, once, if it has waited a second and its table now has another owner. The first copy goes on until it finds the key decided.
  A 429 to the second becomes a 503, as after an owner's death.
- **Measured.** The script held in 7 of 7 runs. The lone writer's slowest commits took 0.1, 0.4, 0.4, 0.4, 0.4, 0.6 and 1.3 s. Only the last can have followed its table, so the tests are the better evidence.
- **Tests:** two in `RoutingTest`, which time out without the fix.

| Not built | Why not |
| --- | --- |
| A commit that has lost a race asks whether its node still owns the table | The leader, as a stand-in, reaches the owner and the receiver does not, so the answer would need a new message back. It would also miss a request that waits for admission |
| Following at once | A node's return would send a third of all requests in flight twice, just when that node is cold |
| Relaying pings while echoes are only suspect | It narrows the gap, and does not close it |
