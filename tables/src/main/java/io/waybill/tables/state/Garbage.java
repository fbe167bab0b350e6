package io.waybill.tables.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.waybill.ledger.Packer;
import io.waybill.ledger.Rows;
import java.time.Duration;
import java.util.function.BiPredicate;

/** Files that the catalog wrote and that no version names any more. They wait, since a reader may still hold an older one. */
public final class Garbage {
    public static final Duration GRACE = Duration.ofHours(1);

    private Garbage() {}

    public static void add(Overlay rows, long nowMillis, String location) {
        rows.put(due(nowMillis + GRACE.toMillis()).text(location).pack(), location.getBytes(UTF_8));
    }

    /** Visits the keys and locations of the files whose time has come, for as long as the visitor returns true. */
    public static void scanDue(Rows rows, long nowMillis, BiPredicate<byte[], String> visitor) {
        rows.scan(
                due(0).pack(),
                due(nowMillis).pack(),
                (key, location) -> visitor.test(key, new String(location, UTF_8)));
    }

    private static Packer due(long atMillis) {
        return new Packer().tag('g').fixed(atMillis);
    }
}
