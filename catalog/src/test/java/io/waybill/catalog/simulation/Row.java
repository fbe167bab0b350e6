package io.waybill.catalog.simulation;

/** A row of a table. An upsert replaces a row with one that has the same key and a new serial. */
record Row(int key, int serial) {}
