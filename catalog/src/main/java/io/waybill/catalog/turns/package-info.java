/** Lets a writer that lost a race win the next one. Turns only schedule: no answer depends on them. */
package io.waybill.catalog.turns;
