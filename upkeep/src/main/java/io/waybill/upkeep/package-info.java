/**
 * {@code waybill upkeep}. {@link io.waybill.upkeep.Upkeep} takes the tables that the catalog ranks, and pays each a {@code
 * Visit}. That plans one round, has the {@code Rewriter} turn each group into one file, and commits all through a {@code Swap}.
 */
package io.waybill.upkeep;
