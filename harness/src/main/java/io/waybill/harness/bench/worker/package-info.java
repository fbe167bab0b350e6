/** A worker process: starts operations when they are due, and carries each to its end. */
package io.waybill.harness.bench.worker;
