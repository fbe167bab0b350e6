/** The path between the harness's clients and the nodes. It records every request, and loses, delays and repeats some. */
package io.waybill.harness.faults.wire;
