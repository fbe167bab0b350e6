/** A ledger of one node on the heap, for testing what is built on a ledger. */
package io.waybill.ledger.memory;
