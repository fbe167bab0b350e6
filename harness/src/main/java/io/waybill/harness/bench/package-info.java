/** The load generator: sets up tables, drives a workload from worker processes, checks the promises and reports. */
package io.waybill.harness.bench;
