# Work that was set aside

These pages describe a new commit path and four unfinished features: validated commits, a history window, diskless
nodes and the removal of old metadata files. **None of it was released**, and nothing here describes today's product. Validated commits have since been built
again in another way: see [validated-commits.md](../validated-commits.md).

The code is in commit 40147dd, which holds the whole of that work as one change on 27a0e44. Its own commits, of which the last
with code was 5e844bb, are not in this repository. Pages that share a name with one in `journal/` are that work's versions of them.

[boringssl-for-storage.patch](boringssl-for-storage.patch) is no part of that work. [connections-in-a-backlog.md](../connections-in-a-backlog.md#looked-at-and-left) says what it gains and why it lost.
