/** Quotas as rows, and the counts of tables that they cap. */
package io.waybill.catalog.quotas;
