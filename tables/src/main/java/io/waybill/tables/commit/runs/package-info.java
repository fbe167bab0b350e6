/** The guard that recognises a job's run, or a sink's checkpoint, when it comes again without its key. */
package io.waybill.tables.commit.runs;
