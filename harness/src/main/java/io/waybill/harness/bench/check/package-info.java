/** The check of the workers' logs against the final tables. */
package io.waybill.harness.bench.check;
