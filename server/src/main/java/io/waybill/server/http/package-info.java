/** HTTP itself: listening, limits, and matching requests to routes. */
package io.waybill.server.http;
