/** Namespaces, and the names in them. */
package io.waybill.catalog.names;
