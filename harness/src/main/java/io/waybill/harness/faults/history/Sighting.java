package io.waybill.harness.faults.history;

import org.jspecify.annotations.Nullable;

/**
 * A snapshot as some reply showed it. Sightings outlive expiry, so together they give a table's whole history.
 *
 * @param manifestList null if the reply gave only the id and sequence number, and so no parent either
 */
public record Sighting(
        String table,
        long id,
        long sequence,
        @Nullable Long parent,
        @Nullable String manifestList) {}
