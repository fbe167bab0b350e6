/** Ranks tables by the upkeep that they need, from rows alone. */
package io.waybill.catalog.health;
