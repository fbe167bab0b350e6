/** Gets a request answered by some node: picks the node, leaves one that has failed, and resends. */
package io.waybill.client.transport;
