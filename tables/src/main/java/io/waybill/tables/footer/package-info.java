/** Reads the types of a data file's columns, and which of them may hold nulls, from the file itself. */
package io.waybill.tables.footer;
