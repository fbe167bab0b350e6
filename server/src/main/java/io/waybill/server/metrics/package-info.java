/** What a node has been doing: Prometheus metrics, and the last minutes in more detail for the console and the CLI. */
package io.waybill.server.metrics;
