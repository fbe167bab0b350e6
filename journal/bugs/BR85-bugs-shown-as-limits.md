# BR85: open bugs were required by tests, or listed as limits

**Open,** rank 2.

**Found by** a model, reviewing the tests, journal and manual of 60f72f1d.

**How it showed.** Five tests passed by requiring a bug. Seven bugs had lost their expected failures and gone to the limits page or other pages. The README's known issues named almost none.

**Cause.** A bug whose fix had failed was recorded as intended behaviour, so a green run and a short list no longer showed it.

**Fix, begun.** Give each an expected failure that asks for the right behaviour, and a row in [the known issues](../../docs/known-issues.md). That has been done for [the census's 503](BR71-denied-file-stops-a-table.md),
[clocks that are all behind](BR53-wrong-clocks-expire-keys.md) and [a gateway's page](BR72-page-passes-for-an-upload.md), among others. Nobody has yet checked the whole list again.

**Test.** `KnownIssuesTest` compares the known issues with the Java tests that are expected to fail. Its first run found one without a row. Python's are not compared.
