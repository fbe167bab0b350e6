/** Reads the types of a data file's columns from the file itself. */
package io.waybill.tables.footer;
