package io.waybill.catalog.turns;

import org.apache.iceberg.catalog.TableIdentifier;

/** One client at one table. */
record Claimant(TableIdentifier table, String client) {}
