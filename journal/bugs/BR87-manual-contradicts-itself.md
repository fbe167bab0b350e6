# BR87: the manual contradicts itself

**Fixed** for the 23 listed places. Rank 3.

**Found by** a model, reviewing the tests, journal and manual of 60f72f1d.

**How it showed.** A page made a promise, and another gave an exception to it.

**Cause.** Promises are stated on several pages, and an exception was added to only one.

**Fix.** Each listed pair was read again. Some had gone with their bugs, such as the default rebase and the late keyless commit. For the others:

| Subject | What is true, and now said |
| --- | --- |
| A key of 25 hours | The fault load sends a *new* key that is dated 25 hours back. A decided key lives 24 hours from its decision |
| The promises' exceptions | promises.md points to the known issues, and names `trust-disk` |
| Managed tables | Engines are told to delete nothing, and only vended keys enforce it |
| An erased row's file | The bound leaves out files that stay, and standstills |
| A change while storage is down | 503 or 504 within 10 s |
| The heap | Its size is fixed at the start, and its memory is taken as it is used |
| The peak on separate machines | The runs are void, and the README says so too |
| A retry under overload | No line refuses it, but an event loop that is behind can |
| A strict commit | It gets 409 only if its own branch has moved |
| An append's cost | It grows with history if every version gets a metadata file |
| A transaction's grant | `Needs` lets `append` do for each part that only appends, so grants.md was wrong |

**Test.** None. `DocumentLinksTest` checks links, and not what pages say.
