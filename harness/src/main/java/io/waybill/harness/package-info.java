/** The demo, the load generator, fault injection and tests on real processes. */
package io.waybill.harness;
