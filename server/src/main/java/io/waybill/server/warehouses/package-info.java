/** A node's warehouses: it opens each when it is needed, hands it its requests, and lets admins create, alter and drop them. */
package io.waybill.server.warehouses;
