package io.waybill.ledger.store;

import io.waybill.ledger.Command.Claim;
import io.waybill.ledger.KeyRecord;
import io.waybill.ledger.Ledger;
import io.waybill.ledger.Packer;
import io.waybill.ledger.Unpacker;
import io.waybill.ledger.Verdict;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.UUID;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The rules for idempotency keys, and how their records are stored.
 *
 * <p>A UUIDv7 starts with its time, so records lie in the order in which they expire, and whole files can be dropped.
 * No answer depends on whether that has happened yet.
 */
final class KeyRecords {
    static final long LIFETIME = Ledger.KEY_LIFETIME.toMillis();

    /** A record decided this long after its key was minted goes to {@link Space#LATE_KEYS}. */
    static final long LATE = Duration.ofMinutes(30).toMillis();

    private KeyRecords() {}

    /** The verdict that the key alone decides, or null if it is unseen and may still be accepted. */
    static @Nullable Verdict judge(View view, UUID key, Position at) {
        KeyRecord record = stored(view, key, at.timeMillis());
        if (record != null) {
            return answers(record, at.timeMillis()) ? new Verdict.Duplicate(record) : new Verdict.Expired();
        }
        boolean acceptable = at.timeMillis() - mintedAt(key) < LIFETIME && !at.mayHaveLost(mintedAt(key));
        return acceptable ? null : new Verdict.Expired();
    }

    static @Nullable KeyRecord find(View view, UUID key, long now) {
        KeyRecord record = stored(view, key, now);
        return record != null && answers(record, now) ? record : null;
    }

    static void add(Batch batch, Claim claim, long now) {
        batch.put(spaceOf(claim.key(), now), pack(claim.key()), pack(claim, now));
    }

    /** Gives an unknown key a record that has stopped answering, so that it is refused for good. */
    static void expire(View view, Batch batch, UUID key) {
        if (stored(view, key, mintedAt(key) + LATE) == null) {
            add(batch, new Claim(key, 0, new byte[0]), 0);
        }
    }

    /** Erases records that no longer answer and whose keys are too old to be accepted again. */
    static void discardExpired(Backend backend, long now) {
        backend.discard(Space.KEYS, firstMintedAt(now - LIFETIME - LATE));
        backend.discard(Space.LATE_KEYS, firstMintedAt(now - 2 * LIFETIME));
    }

    /** Visits, in their stored form, the records that can still affect a verdict. */
    static void forEachLive(View view, long now, BiConsumer<byte[], byte[]> visitor) {
        for (Space space : new Space[] {Space.KEYS, Space.LATE_KEYS}) {
            view.scan(space, firstMintedAt(now - 2 * LIFETIME), null, (key, value) -> {
                long mintedAt = ByteBuffer.wrap(key).getLong() >>> 16;
                if (now - mintedAt < LIFETIME || answers(unpack(value, mintedAt), now)) {
                    visitor.accept(key, value);
                }
                return true;
            });
        }
    }

    static Space spaceOf(UUID key, long decidedAt) {
        return decidedAt - mintedAt(key) < LATE ? Space.KEYS : Space.LATE_KEYS;
    }

    static byte[] pack(UUID key) {
        return ByteBuffer.allocate(16)
                .putLong(key.getMostSignificantBits())
                .putLong(key.getLeastSignificantBits())
                .array();
    }

    /** The decision's time is kept as a zigzag distance from the key's, which is usually one byte. */
    static byte[] pack(Claim claim, long decidedAt) {
        long delay = decidedAt - mintedAt(claim.key());
        return new Packer()
                .number((delay << 1) ^ (delay >> 63))
                .fixed(claim.fingerprint())
                .raw(claim.outcome())
                .pack();
    }

    private static KeyRecord unpack(byte[] value, long mintedAt) {
        Unpacker in = new Unpacker(value);
        long zigzag = in.number();
        return new KeyRecord(in.fixed(), in.rest(), mintedAt + ((zigzag >>> 1) ^ -(zigzag & 1)));
    }

    private static @Nullable KeyRecord stored(View view, UUID key, long now) {
        byte[] value = view.get(Space.KEYS, pack(key));
        if (value == null && spaceOf(key, now) == Space.LATE_KEYS) {
            value = view.get(Space.LATE_KEYS, pack(key));
        }
        return value == null ? null : unpack(value, mintedAt(key));
    }

    private static boolean answers(KeyRecord record, long now) {
        return now - record.decidedAtMillis() < LIFETIME;
    }

    private static long mintedAt(UUID key) {
        return key.getMostSignificantBits() >>> 16;
    }

    private static byte[] firstMintedAt(long millis) {
        return pack(new UUID(Math.max(0, millis) << 16, 0));
    }
}
