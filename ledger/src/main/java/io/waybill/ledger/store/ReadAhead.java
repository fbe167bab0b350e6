package io.waybill.ledger.store;

import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** Remembers gets from a view that is not changing, so that many threads can do the reading for one that decides. */
final class ReadAhead implements View {
    private record Address(Space space, ByteBuffer key) {}

    private final View view;
    private final Map<Address, Optional<byte[]>> values = new ConcurrentHashMap<>();

    ReadAhead(View view) {
        this.view = view;
    }

    @Override
    public byte @Nullable [] get(Space space, byte[] key) {
        return values.computeIfAbsent(
                        new Address(space, ByteBuffer.wrap(key)), _ -> Optional.ofNullable(view.get(space, key)))
                .orElse(null);
    }

    @Override
    public void scan(Space space, byte[] from, byte @Nullable [] to, BiPredicate<byte[], byte[]> visitor) {
        view.scan(space, from, to, visitor);
    }
}
