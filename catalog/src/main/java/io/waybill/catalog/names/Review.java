package io.waybill.catalog.names;

import io.waybill.ledger.Condition;
import io.waybill.ledger.Edit;
import io.waybill.ledger.FormatLevel;
import io.waybill.ledger.Gap;
import io.waybill.ledger.KeyTag;
import io.waybill.ledger.Ledger;
import io.waybill.ledger.Packer;
import io.waybill.ledger.Rows;
import io.waybill.ledger.Unpacker;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.apache.iceberg.catalog.Namespace;

/**
 * The row that says that background work has yet to go through a namespace's tables, and then through the namespaces below it,
 * since what they inherit has changed.
 *
 * @param from the first name that is left
 */
public record Review(Namespace namespace, byte[] from) {
    /** The row with the {@link #circumstances} under which the last review of the whole warehouse began. */
    public static final byte[] OF_ALL = KeyTag.REMINDER.key().tag('v').pack();

    /**
     * What changes the needs of every table. A release before the format in force may have finished with tables and left no
     * reminder. A restore leaves all tables unchecked, and other locations may leave some outside.
     */
    public static byte[] circumstances(Ledger ledger, List<String> warehouses) {
        return new Packer()
                .number(FormatLevel.inForce(ledger.rows()).number())
                .fixed(Gap.doubtOf(ledger))
                .text(String.join(",", warehouses))
                .pack();
    }

    /** From its start. */
    public static Review of(Namespace namespace) {
        return new Review(namespace, new byte[0]);
    }

    public static List<Review> all(Rows rows) {
        List<Review> all = new ArrayList<>();
        int start = prefix().pack().length;
        rows.scan(
                prefix().pack(),
                prefix().packEnd(),
                (key, row) -> all.add(new Review(
                        Names.readNamespace(new Unpacker(ByteBuffer.wrap(key, start, key.length - start))),
                        new Unpacker(row).bytes())));
        return all;
    }

    public Edit put() {
        return new Edit.Put(key(), row());
    }

    public Edit delete() {
        return new Edit.Delete(key());
    }

    /** That it has neither gone on nor begun again. */
    public Condition isStored() {
        return new Condition.StartsWith(key(), row());
    }

    private byte[] key() {
        return Names.write(namespace, prefix()).pack();
    }

    private byte[] row() {
        return new Packer().bytes(from).pack();
    }

    private static Packer prefix() {
        return KeyTag.REMINDER.key().tag('n');
    }
}
