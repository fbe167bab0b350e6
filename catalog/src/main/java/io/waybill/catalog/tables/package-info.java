/** The requests that read a table or make a new version of it. */
package io.waybill.catalog.tables;
