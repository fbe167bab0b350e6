package io.waybill.harness.bench.workload;

/**
 * The tables that one process sets up and checks. They are dealt round, so each part has as many of every set.
 *
 * @param number from 1
 */
public record Part(int number, int of) {
    public static final Part WHOLE = new Part(1, 1);

    public static Part having(int table, int parts) {
        return new Part(table % parts + 1, parts);
    }

    public boolean has(int table) {
        return table % of == number - 1;
    }

    /** One of several parts of this one, counted from 0. */
    public Part piece(int piece, int pieces) {
        return new Part(number + piece * of, of * pieces);
    }
}
