/** Takes each request to its table's owner, and to the next owner when that one fails. */
package io.waybill.server.routing;
