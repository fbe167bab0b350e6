/** Joins text that was compressed piece by piece into one gzip stream, without touching the pieces again. */
package io.waybill.tables.gzip;
