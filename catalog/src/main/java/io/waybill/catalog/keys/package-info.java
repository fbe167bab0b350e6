/** Deciding each request at most once, and answering its repeats. */
package io.waybill.catalog.keys;
