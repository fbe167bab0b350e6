/** Loses a region under load, promotes its standby, and checks what the clients recorded. */
package io.waybill.harness.faults.region;
