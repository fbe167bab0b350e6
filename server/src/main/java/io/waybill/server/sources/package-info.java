/** Other Iceberg catalogs, as an import and the nodes' mirrors reach them. */
package io.waybill.server.sources;
