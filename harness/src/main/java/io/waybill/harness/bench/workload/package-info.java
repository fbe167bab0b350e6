/** Workload files, and the tables and schedule that follow from one. */
package io.waybill.harness.bench.workload;
