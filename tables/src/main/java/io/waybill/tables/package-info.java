/** Iceberg's rules, applied to tables that are kept as rows. */
package io.waybill.tables;
