# Signing rested on a setting that Iceberg has removed, and left out headers that stores demand

- **Found by** a model that read Iceberg's head and others' bug reports. Nothing here was run against Iceberg 1.13, Amazon or Ceph.
- **Showed:** the plain `.../sign` gave 404 for a staged, renamed or dropped table. Only the query in `signer.endpoint` told which table was meant, and Iceberg's head always posts to the plain path.
- **Fix:** a handout also states that identity in `remote-signing-config.properties`, which the specification has signers echo. The query stays, for older libraries and PyIceberg.
  The specification's static headers would have spared a second parse of the body, but a proxy may drop unknown headers. The parse happens only without a query, and off the event loop.
- **Tests:** `SignedAccessTest.echoedPropertiesNameAStagedRenamedOrDroppedTable` reads the reply with Iceberg's parser, and posts as its head does.

Each of these had a test that failed first.

| Beside it | Fix | Not chosen |
| --- | --- | --- |
| `Content-MD5` and `Content-Type` went unsigned, which Amazon and Ceph 19.2.6 are reported to refuse | Both are signed | Signing every header, since HTTP clients change some after the signature |
| STS's refusal of a packed policy made every load a 503 | It is a refusal like that of any policy that is too long, so the table loads | Predicting the packed size, whose rule is not published |
| Behind a proxy that strips a prefix, bulk deletions went to a path that it does not serve | `X-Forwarded-Prefix` is heeded, if it is a plain path | Heeding `X-Forwarded-Host`. Proxies often send it without the port beside a `Host` that is right, so working setups would break |
| Until the cluster's first grant, nobody was noted as a table's dropper, so the admin's PURGE got 404 | Any principal is noted | Noting it on open clusters too, where nothing reads it |
