/** The events that changes leave in the ledger's feed, and the reading of them by followers. */
package io.waybill.catalog.events;
