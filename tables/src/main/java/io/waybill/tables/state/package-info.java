/** A table as ledger rows, as an immutable value in memory, and as Iceberg's JSON. */
package io.waybill.tables.state;
