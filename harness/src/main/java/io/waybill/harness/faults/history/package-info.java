/** What clients sent and got back during a fault run. */
package io.waybill.harness.faults.history;
