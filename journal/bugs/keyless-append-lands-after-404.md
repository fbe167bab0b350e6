# A keyless append landed after its resend had got 404

- **Found by** a tester of the replicated core, a model.
- **Showed:** the owner checked the file and was paused. The resend got 404 during a swap of tables, and its sender deleted the file. The owner woke and landed the append.
- **Cause:** each sending has a spare key of its own, so the recorded refusal bound only one. `InFlightCommits` sees only its own node.
- **Fix:** a refusal that invites a clean-up leaves a note under the request's fingerprint, and moves a fence on which each sending's command depends (`KeylessSending`). Sendings that a node had received by then get 422.
- **Rejected:** 422 in place of every such refusal, which hides a missing table or a lost race from hand-written callers. And refusing the same body for a day, which stops one that creates the table and sends it again.
- **Remains:** a sending that no node has read by then passes for such a new request. Its files are checked, but it can land before they are deleted. That is the known issue of two commits that add one file. An owner of an earlier release ignores the note.
- **Test:** `KeylessSendingsTest`, whose first two cases failed first.
- **Cost:** a keyless change reads a note. A keyless append also reads a row, and its refusal writes both. There are at most 4,096 such rows. A deliberate resend gets 422 from a node whose log has yet to reach the time of the refusal.
