# Links found a wrong MTU one after another

- **Found by** a model, on real processes. It came with [smaller echoes](echoes-fill-a-narrow-network.md), and no release has it.
- **Showed:** the leader's packets of over 1,400 bytes were lost, under 12 one-file appends a second. Commits stood for 6.5 to 12.6 s in four cuts. With full echoes it was 4.3 to 4.7 s in three.
- **Cause:** only a link that had just carried much sent large echoes. Each other link began its own 3 s when its traffic happened to grow.
- **Fix:** while a node's echo to any peer has failed but is not yet lost, its other echoes are full, and its answers ask its peers for the same.
- **Rejected:** a least size of 2 kB would take 24 kB/s between three idle nodes. Full echoes for as long as a peer is lost would fill a narrow link beside a dead node.
- **Test:** `PartialCutTest.aFailedEchoHasTheNodesOtherLinksTestedInFull`.
