/**
 * The clients of a fault run. Each write adds one new row and no operation removes any, so the final tables show which
 * writes landed and how often.
 */
package io.waybill.harness.faults.load;
