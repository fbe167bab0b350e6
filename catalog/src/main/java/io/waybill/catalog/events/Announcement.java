package io.waybill.catalog.events;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.waybill.ledger.Command;
import io.waybill.ledger.Edit;
import io.waybill.ledger.Packer;
import io.waybill.ledger.Unpacker;
import io.waybill.protocol.WarehouseId;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * The events of one command, which are one value in the ledger's feed and so stay together.
 *
 * @param principal empty for the catalog's own changes, and on a cluster without authentication
 */
public record Announcement(WarehouseId warehouse, String principal, List<Event> events) {
    /** Comes before a warehouse's id. It is no text in UTF-8, and so no principal's name. */
    private static final byte[] ELSEWHERE = {(byte) 0xFF};

    /** @param events each from {@link Event#pack} */
    public static Edit of(String principal, List<byte[]> events) {
        Packer out = new Packer(128).text(principal);
        events.forEach(out::raw);
        return new Edit.Append(out.pack());
    }

    /** The value of an announcement, for a warehouse other than the first. */
    public static byte[] in(WarehouseId warehouse, byte[] value) {
        return new Packer(value.length + 16)
                .bytes(ELSEWHERE)
                .fixed(warehouse.value())
                .raw(value)
                .pack();
    }

    /** That of a command, unless it has no events. */
    public static Optional<Announcement> in(Command command) {
        return command.edits().stream()
                .filter(Edit.Append.class::isInstance)
                .map(edit -> read(((Edit.Append) edit).value()))
                .findFirst();
    }

    /** Adds its events as the feed shows them, but without cursors. */
    public void describe(Supplier<ObjectNode> objects) {
        events.forEach(event -> Occurrence.describe(event, principal, objects.get()));
    }

    static Announcement read(byte[] value) {
        Unpacker in = new Unpacker(value);
        byte[] first = in.bytes();
        return Arrays.equals(first, ELSEWHERE)
                ? new Announcement(new WarehouseId(in.fixed()), in.text(), in.untilEnd(Event::read))
                : new Announcement(WarehouseId.FIRST, new String(first, UTF_8), in.untilEnd(Event::read));
    }
}
