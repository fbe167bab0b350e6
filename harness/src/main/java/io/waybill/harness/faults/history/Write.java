package io.waybill.harness.faults.history;

import java.util.List;

/** One row that a writer tried to add to some tables, however many requests that took, and what it then believed. */
public record Write(String writer, String row, List<String> tables, Belief belief) {
    public enum Belief {
        ACKNOWLEDGED,
        REFUSED,
        UNKNOWN
    }
}
