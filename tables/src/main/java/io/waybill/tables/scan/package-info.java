/** Plans scans for readers that ask: which files of a snapshot a filter may match, and which deletes apply to them. */
package io.waybill.tables.scan;
