package io.waybill.ledger.store;

import static io.waybill.ledger.store.KeyRecords.LIFETIME;

import io.waybill.ledger.Packer;
import io.waybill.ledger.Unpacker;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * How notes are stored. Their keys are random, so each is filed under the period in which it was written: old periods
 * go as whole files, and a lookup asks the Bloom filters of each period that is left.
 */
final class Notes {
    /** Shorter periods would free the disk sooner and make lookups slower. */
    static final long PERIOD = Duration.ofHours(4).toMillis();

    /** Where a note's own key begins in the one that it is stored under. */
    static final int KEY_OFFSET = Integer.BYTES;

    private Notes() {}

    static void add(Batch batch, byte[] key, byte[] value, long now) {
        batch.put(
                Space.NOTES,
                filed(now / PERIOD, key),
                new Packer().number(now % PERIOD).raw(value).pack());
    }

    static byte @Nullable [] find(View view, byte[] key, long now, long maxAge) {
        long oldest = Math.max(oldestPeriod(now), (now - maxAge) / PERIOD);
        for (long period = now / PERIOD; period >= oldest; period--) {
            byte[] stored = view.get(Space.NOTES, filed(period, key));
            if (stored != null) {
                return liveValue(period, stored, now);
            }
        }
        return null;
    }

    static void discardExpired(Backend backend, long now) {
        backend.discard(Space.NOTES, filed(oldestPeriod(now), View.START));
    }

    /** Visits, in their stored form, the notes of the last 24 hours. */
    static void forEachLive(View view, long now, BiConsumer<byte[], byte[]> visitor) {
        view.scan(Space.NOTES, filed(oldestPeriod(now), View.START), null, (key, stored) -> {
            if (liveValue(ByteBuffer.wrap(key).getInt(), stored, now) != null) {
                visitor.accept(key, stored);
            }
            return true;
        });
    }

    private static byte @Nullable [] liveValue(long period, byte[] stored, long now) {
        Unpacker in = new Unpacker(stored);
        long writtenAt = period * PERIOD + in.number();
        return now - writtenAt < LIFETIME ? in.rest() : null;
    }

    private static long oldestPeriod(long now) {
        return Math.max(0, now - LIFETIME) / PERIOD;
    }

    private static byte[] filed(long period, byte[] key) {
        return ByteBuffer.allocate(KEY_OFFSET + key.length)
                .putInt(Math.toIntExact(period))
                .put(key)
                .array();
    }
}
