/** Where one request's time went: the slow commits that a node keeps, and the spans that it exports. */
package io.waybill.server.trace;
