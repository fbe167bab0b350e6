package io.waybill.catalog.health;

import java.util.List;

/** One page of the tables that a search found, and how many it found in all. */
public record Matches(int total, List<TableHealth> page) {}
