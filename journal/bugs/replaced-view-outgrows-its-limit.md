# A view that was often replaced outgrew its limit for good

- **Found by** a model, with Iceberg's Java library on 0.5.0.
- **Showed:** a view of 1,000 columns had 113 schemas for 10 versions, and each further replace got 413.
- **Cause:** Iceberg's builder expires versions and keeps their schemas. Its log also grows with each return to a kept version.
- **Fix:** `ViewHistory` trims both before the limit is applied, so a view that is stuck heals at its next replace. The highest schema stays, so that no id is used again.
  A client may now name a schema that a rival's replace has just taken away. It gets 409, and its next try sends the schema.
- **Not chosen:** a higher limit, which only puts the end off, and sends more through the log at each replace.
- **Tests:** three in `ViewsAndTextTest`.
