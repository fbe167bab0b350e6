/** The clients that workers use, and the retries and lost replies that a workload puts them through. */
package io.waybill.harness.bench.client;
