/** Breaks a cluster of real processes under load, records what clients see, and checks that against the promises. */
package io.waybill.harness.faults;
