# A woken node failed its waiting requests

- **Found by** the tester `t2-record`, a model, at f14277df. It came with [the fix of partial cuts](../partial-cuts.md).
- **Showed:** after a pause of 6 s, a follower answered 5 to 7 of 12 waiting requests with "Two nodes failed while they had this request", in 3 of 10 wakings.
- **Cause:** its peers shun it until their next echo returns. Their refusal looked like any failure, so the router took the request for one that kills its owners.
- **Fix:** a request that reaches no handler has a reply code of its own, and its sender counts it as unsent. The router then tries the next owner, and itself last.
- **Rejected without a trial:** passing on the flag of a handler's exception. The handler has then run, and only a message of its own was unsent.
- **Test:** `RefusalTest.aRequestThatReachedNoHandlerCountsAsUnsent`, which fails without the fix.
- **Cost:** one more reply code. Earlier releases take it for a plain failure.
