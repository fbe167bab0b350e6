# A round trip of 560 ms gave 503 for 5 s

- **Found by** a model that reran the case of an earlier bug, L8.
- **Showed:** the round trip between the nodes jumped to 560 ms, with an election timeout to match. Loads and appends got "cannot reach a majority".
- **Cause:** a ping is given up after 400 ms, so each node took itself for a minority. Since 556c7e38 such a node sends its callers off for 4 s, and not just once.
- **Fix:** a peer that has answered late within the last 1.5 s is not out of reach (`FailureDetector.isOutOfReach`).
- **Test:** `LateAnswersTest`, which failed first.
- **Cost:** a node whose links are slow and then cut sends its callers off up to 1.5 s later. By reading, a jump to over 800 ms still sends off those that wait before the first late answer.
