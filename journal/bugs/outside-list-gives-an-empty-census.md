# A list outside the warehouse gave an empty census

- **Found by** the tester `t4-restores`, a model.
- **Showed:** a resend of a live file got 400, and landed twice once the location was back.
- **Cause:** only manifests were checked for being inside.
- **Fix:** the list is too.
- **Test:** `OutsideManifestsTest.aTableWhoseListIsOutsideTakesNoFile`.
- **Cost:** such a commit gets 503 until the location is in the setting.
