/** That a schema can read every file under it: a snapshot's own schema, and the table's for each branch. */
package io.waybill.tables.commit.schema;
