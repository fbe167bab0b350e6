# A body lost its end after a wait in the accept queue

- **Found by:** the nodes' logs, after all were restarted under load. It was in no release.
- **Showed:** a request of over 8 KB on a connection that had waited, without TLS, reached its handler with only the start of its body. A commit would then get 400, on which stock clients delete files.
- **Cause:** `Exchange` kept a body's first chunk and appended to it. The accept queue's read-ahead arrives as a slice, which cannot grow. Vert.x logged each exception and went on to the end of the request.
- **Fix:** chunks are copied into a buffer of our own. And any failure while a request is received now ends it with 500, so that no part of a body can pass for the whole.
- **Test:** `AcceptQueueTest.soDoesABodyThatWasPartlyReadAhead`. The earlier test read ahead only a long URL.
