package io.waybill.tables.state;

import io.waybill.ledger.Packer;
import io.waybill.ledger.Unpacker;
import io.waybill.tables.Receipt;
import io.waybill.tables.state.Ancestry.Place;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One place where a {@link Run} landed, as {@link Runs} stores it.
 *
 * @param listsAll on the first landing of a run's record, whether the record has every landing that the run ever had
 * @param lapsed the highest number whose record an earlier release let lapse and noted here, or {@link Runs#NONE}
 */
public record Landing(long number, Place place, Receipt receipt, boolean listsAll, long lapsed) {
    public Landing(long number, Place place, Receipt receipt, boolean listsAll) {
        this(number, place, receipt, listsAll, Runs.NONE);
    }

    static List<Landing> readAll(byte @Nullable [] row) {
        return row == null ? List.of() : new Unpacker(row).untilEnd(Landing::read);
    }

    static byte[] pack(Stream<Landing> landings) {
        Packer out = new Packer();
        landings.forEach(landing -> landing.write(out));
        return out.pack();
    }

    /** Reads a counted list of spans of numbers, of which only the end of the last one matters. */
    static long endOfSpans(Unpacker in) {
        long end = Runs.NONE;
        for (int spans = in.count(); spans > 0; spans--) {
            var _ = in.number();
            end = in.number();
        }
        return end;
    }

    /** The same landing as its series' highest, which says nothing of the run's others. */
    Landing alone() {
        return new Landing(number, place, receipt, false);
    }

    /** The first landing of a record whose run has never had a {@linkplain Run#part part}. */
    Landing withoutParts() {
        return new Landing(number, place, receipt, listsAll, number);
    }

    /** A record has no lapsed numbers, so that field carries this. */
    boolean hasNoParts() {
        return lapsed == number;
    }

    private static Landing read(Unpacker in) {
        long number = in.number();
        if (in.flag()) {
            var _ = in.number(); // the run before it, which releases up to 0.5.0 named
        }
        Place place = Place.read(in);
        Receipt receipt = Receipt.read(in);
        long lapsed = endOfSpans(in);
        return new Landing(number, place, receipt, in.number() == 0, lapsed);
    }

    private void write(Packer out) {
        receipt.write(place.write(out.number(number).flag(false)));
        if (lapsed == Runs.NONE) {
            out.number(0);
        } else {
            out.number(1).number(lapsed).number(lapsed);
        }
        // The serial before which this landing vouches for nothing.
        out.number(listsAll ? 0 : Math.max(place.serial(), 1));
    }
}
