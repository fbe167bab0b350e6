/** What Waybill adds to Spark's SQL. Only Spark 4 loads these classes. */
package io.waybill.client.spark;
