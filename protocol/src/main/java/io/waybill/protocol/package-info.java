/** What clients and nodes agree on beyond the Iceberg REST protocol. */
package io.waybill.protocol;
