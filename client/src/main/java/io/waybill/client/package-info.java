/** An Iceberg catalog for Spark, Flink and other Java engines. */
package io.waybill.client;
