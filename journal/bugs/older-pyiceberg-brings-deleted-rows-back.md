# A delete by PyIceberg before 0.11 brings back rows of an equality delete

- **Found by** a model, as it read the history of PyIceberg's headers.
- **Showed:** a sink had deleted id 3 by equality. A delete of id 1 rewrote the file without applying that, and landed. The client was a stand-in: PyIceberg 0.11.1 with the headers of 0.9.1 or 0.10.0.
- **Cause:** the catalog refuses such a rewrite from PyIceberg, which it knew by `X-Client-Version`. Until August 2025 that header held the REST spec's version, and until January 2026 it was then left out.
- **Fix:** a `User-Agent` that begins with `PyIceberg/` names the library.
- **Test:** `test_nor_does_an_older_pyicebergs_delete` failed before.
