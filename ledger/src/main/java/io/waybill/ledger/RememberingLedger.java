package io.waybill.ledger;

import java.util.Arrays;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A ledger whose newest rows remember what was {@linkplain Rows#derive derived} from them. A result is used again only while
 * every family that it read has the stamp that it had before the read, so it is always what a new derivation would give.
 *
 * <p>Each result has one slot, which bounds the memory and takes no lock. A result that is in use keeps its slot against a few
 * others, so a crawl of all tables leaves those of the busy ones.
 */
public final class RememberingLedger extends ForwardingLedger {
    /** A result is not kept if the keys and values that it read are longer than this together. */
    private static final int MAX_BYTES_READ = 2048;

    /** One request uses a result two or three times, which must not count as being in use. */
    private static final int USES_TO_STAY = 4;

    private static final int MAX_USES = 4 * USES_TO_STAY;

    private final @Nullable Result[] slots;

    /** By slot, how often its result was used, less what it has spent on staying. A race only loses a count. */
    private final byte[] uses;

    private record Result(Derivation<?, ?> derivation, Object key, Object value, int[] families, long[] stamps) {
        boolean standsIn(Rows rows) {
            for (int i = 0; i < families.length; i++) {
                if (rows.stamp(families[i]) != stamps[i]) {
                    return false;
                }
            }
            return true;
        }
    }

    /** @param maxBytes about what it takes if every result has read as much as it may. Nearly all are names, of a tenth of that */
    public RememberingLedger(Ledger real, long maxBytes) {
        super(real);
        this.slots = new Result[Math.clamp(maxBytes / MAX_BYTES_READ, 1, 1 << 20)];
        this.uses = new byte[slots.length];
    }

    @Override
    public Rows rows() {
        return new ForwardingRows(super.rows()) {
            @Override
            @SuppressWarnings({"unchecked", "ReferenceEquality"}) // The same derivation made the value.
            public <K, V> V derive(Derivation<K, V> derivation, K key) {
                int slot = Math.floorMod(31 * derivation.name().hashCode() + key.hashCode(), slots.length);
                Result known = slots[slot];
                boolean isOwn = known != null && known.derivation == derivation && known.key.equals(key);
                int used = uses[slot];
                if (isOwn && used < MAX_USES) {
                    uses[slot] = (byte) (used + 1);
                }
                if (known != null && isOwn && known.standsIn(real)) {
                    return (V) known.value;
                }
                if (!isOwn) {
                    uses[slot] = (byte) (used < USES_TO_STAY ? 0 : used - 1);
                    if (used >= USES_TO_STAY) {
                        return derivation.reader().apply(real, key);
                    }
                }
                Reading reading = new Reading(real);
                V value = derivation.reader().apply(reading, key);
                if (reading.mayBeKept) {
                    slots[slot] = new Result(derivation, key, value, reading.families, reading.stamps);
                }
                return value;
            }
        };
    }

    /** Notes the stamp of each family before it is first read. */
    private static final class Reading implements Rows {
        private final Rows real;
        private int[] families = {};
        private long[] stamps = {};
        private long bytes;
        private boolean mayBeKept = true;

        Reading(Rows real) {
            this.real = real;
        }

        @Override
        public byte @Nullable [] get(byte[] key) {
            dependOn(Family.of(key));
            byte[] value = real.get(key);
            weigh(key.length + (value == null ? 0 : value.length));
            return value;
        }

        @Override
        public void scan(byte[] from, byte[] to, BiPredicate<byte[], byte[]> visitor) {
            dependOn(Family.of(from, to));
            weigh(from.length);
            real.scan(from, to, (key, value) -> {
                weigh(key.length + value.length);
                return visitor.test(key, value);
            });
        }

        @Override
        public byte @Nullable [] note(byte[] key) {
            dependOn(Family.of(key));
            weigh(key.length);
            byte[] value = real.note(key);
            mayBeKept &= value == null; // A note lapses without a new stamp.
            return value;
        }

        private void dependOn(int family) {
            for (int known : families) {
                if (known == family) {
                    return;
                }
            }
            long stamp = family == Family.SEVERAL ? NO_STAMP : real.stamp(family);
            mayBeKept &= stamp != NO_STAMP;
            families = Arrays.copyOf(families, families.length + 1);
            stamps = Arrays.copyOf(stamps, families.length);
            families[families.length - 1] = family;
            stamps[families.length - 1] = stamp;
        }

        private void weigh(int more) {
            bytes += more;
            mayBeKept &= bytes <= MAX_BYTES_READ;
        }
    }
}
