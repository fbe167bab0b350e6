/** A catalog node with faults built in. Only the harness runs it; a production node has no such door. */
package io.waybill.harness.faults.node;
