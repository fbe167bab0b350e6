# BR26: stock streams and changelogs started at a window's edge

**Found by** a model that tested 60f72f1d with real Spark and Flink. The manual admitted one of the five cases.

**How it showed.** With 30 appends and a window of five, three kinds of Spark stream, Spark's `changes` table and Flink from the earliest snapshot each gave five rows and no error.

**Cause.** They start at the oldest ancestor that they find, and the placeholder was nobody's ancestor.

**Fix.** Each hidden parent of a shown snapshot has an unreadable [placeholder in the ancestry](../placeholders-in-the-ancestry.md). All five readers now fail.

**Tests.** Seven cases of `WindowEdgeTest` failed with the new placeholders left out. `WindowedTablesTest` had required the short stream, and now requires its failure.
Its Flink and Spark sinks still restore.

**Still open.** Spark's changelog with only an `end-timestamp`, at a hidden time, is empty. The same page shows why no shape prevents that.

**Cost.** A new stock stream must start inside the window, or use Waybill's client. A node parses each shown snapshot once, and looks up each old ref's parent once. That was not measured. Nothing new is stored.
