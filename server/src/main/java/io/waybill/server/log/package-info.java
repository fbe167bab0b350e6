/** The files in which a node keeps its own records of requests. */
package io.waybill.server.log;
