/** What serves only the data that earlier releases stored. A field that a current row may lack is read beside that row. */
package io.waybill.catalog.legacy;
