package io.waybill.tables.state;

import io.waybill.ledger.Packer;
import io.waybill.ledger.Unpacker;

/**
 * The part of its history that a version's metadata file holds, and so its standard replies. It is stored in the
 * {@link Head}, so every node shows a version alike. A version without a file carries on that of the last one with a file.
 *
 * <p>Only rendering heeds it. Whatever decides a commit or a deletion reads the whole lists.
 *
 * @param first the ordinal from which entries are shown. Older snapshots are shown only if a ref names them
 * @param staleAtMillis when a new file would hold less, or 0 if time alone changes nothing
 */
public record Window(WindowRule rule, long first, long staleAtMillis, Sinks.Hold sinks) {
    /** Whether stock clients see a snapshot only if a ref names it. */
    public boolean hasPassed(Lineage.Landed snapshot) {
        return snapshot.ordinal() < first;
    }

    /** Whether the table is so busy that it shows more snapshots than the rule's number. */
    public boolean isWidenedByAge() {
        return staleAtMillis != 0;
    }

    public boolean isStale(long nowMillis) {
        return staleAtMillis != 0 && nowMillis >= staleAtMillis;
    }

    static Window read(Unpacker in) {
        return new Window(
                new WindowRule((int) in.number(), in.number()),
                in.number(),
                in.number(),
                new Sinks.Hold(in.number(), in.number()));
    }

    void write(Packer out) {
        out.number(rule.size()).number(rule.ageMillis()).number(first);
        out.number(staleAtMillis).number(sinks.from()).number(sinks.serial());
    }
}
