# A commit's large reply was cut short when its owner died

- **Found by** a model, reading the forwarding code. The manual had it as a limit.
- **Showed:** a forwarded reply of over 4 MB was passed on piece by piece. If the owner died meanwhile, the client reported a failure for a commit that had landed.
- **Cause:** one size limit on fetching ahead served reads and changes alike.
- **Fix:** a change's reply is fetched whole at any size, if it fits in what is free of `limits.buffered`. A first fix took only the lower half of that room.
- **Test:** `RoutingTest.aReplyOfAFewMegabytesWhoseOwnerDiesInTheMiddleComesWholeFromTheNext`, `LargeReplyTest`.
- **Cost:** such a reply begins later, and takes its size in buffers on the forwarding node.
- **With full buffers** it could still be cut. Holding it all the same would leave the heap without a bound, a 503 would fail every such commit for clients that do not resend, and a replay
  need not have the same bytes. So the rest now waits in a temporary file (`Spool`), and `LargeReplyTest.aReplyComesWholeThoughItDoesNotFitTheNodesBuffers` passes.
- **Its cost:** up to 1 GiB of the JVM's temporary directory. Past that, or if the directory takes no more, the reply is passed on as it comes, and an owner's death makes it a lost reply.
