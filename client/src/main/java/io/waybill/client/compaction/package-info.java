/** The Spark job that compacts the tables which the catalog ranks worst. */
package io.waybill.client.compaction;
