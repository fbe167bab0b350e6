/** One node: the REST API and routing between nodes. */
package io.waybill.server;
