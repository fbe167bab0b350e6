/** What worker processes write down, for the check and the report to read. */
package io.waybill.harness.bench.log;
