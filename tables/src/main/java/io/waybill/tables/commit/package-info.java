/** The changes that a commit can make to a table, and the rules that decide whether each may land. */
package io.waybill.tables.commit;
