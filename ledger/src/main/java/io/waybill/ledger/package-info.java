/** The replicated store of rows and idempotency keys. */
package io.waybill.ledger;
