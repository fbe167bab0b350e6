/** Changes to a table's schemas, partition specs, sort orders and properties. */
package io.waybill.tables.commit.definition;
