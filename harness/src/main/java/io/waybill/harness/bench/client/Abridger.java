package io.waybill.harness.bench.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.InputStream;
import java.util.concurrent.locks.LockSupport;

/**
 * Cuts old snapshots and the logs out of a table's JSON by searching its text, which is many times faster than parsing
 * them. It relies on the order in which Iceberg writes fields, and says so if the text is not in that order.
 */
final class Abridger {
    private static final String SNAPSHOTS = "\"snapshots\":[";
    private static final String LOG = ",\"snapshot-log\":[";
    private static final int CHUNK = 16 << 10;

    private final InputStream in;
    private final byte[] buffer = new byte[CHUNK];
    private final StringBuilder kept = new StringBuilder();
    private String window = "";

    private Abridger(InputStream in) {
        this.in = in;
    }

    /** The reply with its snapshots from this sequence number on, or nothing if they cannot be found this way. */
    static byte[] abridge(InputStream reply, long since) throws IOException {
        Abridger text = new Abridger(reply);
        if (!text.advanceTo(SNAPSHOTS, true) || text.kept.indexOf("\"current-snapshot-id\":") < 0) {
            return new byte[0];
        }
        text.kept.append(SNAPSHOTS);
        boolean found = text.advanceTo("{\"sequence-number\":" + since + ",", false) && text.advanceTo(LOG, true);
        return found ? text.kept.append("}}").toString().getBytes(ISO_8859_1) : new byte[0];
    }

    private boolean advanceTo(String mark, boolean keep) throws IOException {
        for (int chunks = 1; ; chunks++) {
            int at = window.indexOf(mark);
            int passed = at >= 0 ? at : Math.max(0, window.length() - mark.length());
            if (keep) {
                kept.append(window.substring(0, passed));
            }
            window = window.substring(passed);
            int read = at >= 0 ? 0 : in.readNBytes(buffer, 0, CHUNK);
            if (read == 0) {
                return at >= 0;
            }
            window = window.concat(new String(buffer, 0, read, ISO_8859_1));
            if (chunks % 128 == 0) {
                giveWay();
            }
        }
    }

    /** Nothing preempts a virtual thread, and a long history must not hold up other operations. */
    static void giveWay() {
        LockSupport.parkNanos(1);
    }
}
