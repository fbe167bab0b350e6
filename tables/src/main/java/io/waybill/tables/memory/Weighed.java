package io.waybill.tables.memory;

/** A cache's entry that knows roughly how much heap it takes. */
public interface Weighed {
    long weight();
}
