package io.waybill.catalog.events;

import io.waybill.ledger.Edit;
import io.waybill.ledger.Packer;
import io.waybill.ledger.Unpacker;
import java.util.List;

/**
 * The events of one command, which are one value in the ledger's feed and so stay together.
 *
 * @param principal empty for the catalog's own changes, and on a cluster without authentication
 */
public record Announcement(String principal, List<Event> events) {
    /** @param events each from {@link Event#pack} */
    public static Edit of(String principal, List<byte[]> events) {
        Packer out = new Packer(128).text(principal);
        events.forEach(out::raw);
        return new Edit.Append(out.pack());
    }

    static Announcement read(byte[] value) {
        Unpacker in = new Unpacker(value);
        return new Announcement(in.text(), in.untilEnd(Event::read));
    }
}
