/** The tables and aged keys that exist before a run starts. */
package io.waybill.harness.bench.setup;
