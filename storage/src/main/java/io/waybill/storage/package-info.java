/** Iceberg FileIO implementations for the warehouse. */
package io.waybill.storage;
