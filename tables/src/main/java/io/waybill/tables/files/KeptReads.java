package io.waybill.tables.files;

import java.lang.ref.SoftReference;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The files that one commit has read in its {@linkplain CriticalSection builds}, so that the next build need not wait for
 * them. It keeps no failure and no absence. The collector may take the bytes back, so they need no reservation.
 */
public final class KeptReads {
    private final Map<Read, SoftReference<byte[]>> kept = new ConcurrentHashMap<>();

    private record Read(String location, int limit) {}

    byte @Nullable [] get(String location, int limit, Supplier<byte @Nullable []> storage) {
        Read read = new Read(location, limit);
        SoftReference<byte[]> known = kept.get(read);
        byte[] bytes = known == null ? null : known.get();
        if (bytes == null) {
            bytes = storage.get();
            kept.put(read, new SoftReference<>(bytes));
        }
        return bytes;
    }
}
