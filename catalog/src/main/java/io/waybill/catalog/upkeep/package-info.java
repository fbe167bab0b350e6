/** The work that no request waits for: expiry, deletion, and the repair of tables that come back. */
package io.waybill.catalog.upkeep;
