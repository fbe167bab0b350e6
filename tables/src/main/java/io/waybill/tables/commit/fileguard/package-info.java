/** The guard that keeps a data file from being added to a branch twice. */
package io.waybill.tables.commit.fileguard;
