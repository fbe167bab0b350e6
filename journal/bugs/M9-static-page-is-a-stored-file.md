# A gateway's static page passed for a stored file

- **Found by** the tester `t-access`, a model.
- **Showed:** behind nginx with `error_page 502 =200`, appends got 200 while storage was down, and their manifest lists were missing.
- **Cause:** the first fix of M9 assumed that only storage gives an ETag. nginx gives one to every static file.
- **Fix:** an upload's reply must be empty. A read or a HEAD must not be `text/html`, unless it has S3's request id.
- **Test:** `FaultyGatewayTest`.
- **Cost:** storage that answers an upload with a body is unusable. So is a file stored as HTML where no request id is sent.
- **Left:** a page that is not HTML passes for a present file, and an empty page for a stored one. Each has a test that is expected
  to fail. Asking every reply for `x-amz-request-id` would close both, but would refuse stores that send none, such as the blob service.
- **Later** both were closed by [comparing storage's answers](../storage-answers.md) with what is known.
