# A flipped bit in a frame's length stopped a node's tables for good

- **Found by** a tester of the replicated core, a model.
- **Showed:** after one bit changed in a proposal's length, every commit to that follower's tables got 503, and every node was ready.
- **Cause:** the length had no checksum. The leader took all later frames for the rest of one, and went on sending receipts for them.
- **Fix:** a preamble gives each frame's length under a checksum of its own, and a difference closes the connection. It has the form of a probe, so earlier releases pass over it and the format stays 4.
  The commit then landed in 0.4 s.
- **Rejected:** closing a connection on which a proposal has timed out. That would also cut off large entries on a slow link, again and again.
- **A wrong guess:** the first preamble had no body. An earlier release's receipts repeat its head, and were taken for preambles, so an upgraded node kept closing its connections to the others. `StoreFiveUpgradeTest` showed that.
- **Tests:** `FrameTest.noFlippedBitLeavesTheReceiverWaiting` and `anEarlierReleasesReceiptIsNotTakenForAPreamble`, which both failed first.
- **Cost:** 22 bytes a frame. The CPU was not measured. Frames to and from an earlier release are not protected.
