/** Tables that arrive whole, by a create or a register, or that come back. */
package io.waybill.tables.commit.register;
