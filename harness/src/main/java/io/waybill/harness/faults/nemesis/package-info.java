/** The faults, and the means to inflict them on a local cluster. */
package io.waybill.harness.faults.nemesis;
