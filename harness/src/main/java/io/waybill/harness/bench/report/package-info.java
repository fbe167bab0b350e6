/** A run's figures, as JSON, text and HTML. */
package io.waybill.harness.bench.report;
