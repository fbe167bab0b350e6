/** Tests a history and the final tables against the promises. It knows nothing of how the catalog works. */
package io.waybill.harness.faults.check;
