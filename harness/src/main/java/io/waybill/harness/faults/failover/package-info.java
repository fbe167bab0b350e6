/** Measures how long clients wait when a node fails. */
package io.waybill.harness.faults.failover;
