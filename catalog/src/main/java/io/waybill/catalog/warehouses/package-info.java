/** The warehouses after the first: their rows, and each one's view of the ledger. */
package io.waybill.catalog.warehouses;
