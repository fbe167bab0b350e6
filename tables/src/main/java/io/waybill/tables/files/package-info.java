/** Access to the warehouse, and to nothing outside it. */
package io.waybill.tables.files;
