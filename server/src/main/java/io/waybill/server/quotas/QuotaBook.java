package io.waybill.server.quotas;

import com.google.common.collect.Maps;
import io.waybill.catalog.quotas.Quota;
import io.waybill.catalog.quotas.QuotaRows;
import io.waybill.ledger.Ledger;
import io.waybill.ledger.Messenger;
import io.waybill.ledger.Packer;
import io.waybill.ledger.Rows;
import io.waybill.ledger.Unpacker;
import io.waybill.protocol.WarehouseId;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A node's copy of the quotas, with their buckets. Requests read it without waiting. */
public final class QuotaBook {
    /** Between two calls of {@link #tick}. */
    public static final Duration PAUSE = Duration.ofMillis(100);

    private record Key(WarehouseId warehouse, String holder) {
        static Key of(Quota quota) {
            return new Key(quota.warehouse(), quota.holder());
        }
    }

    private record Copy(long version, Map<Key, Quota> quotas, Map<Key, Bucket> buckets) {}

    private final Ledger ledger;
    private final Messenger messenger;
    private final Supplier<Set<String>> others;
    private final LongSupplier nanoTime;
    private volatile Copy copy = new Copy(0, Map.of(), Map.of());

    /** @param others the other nodes that are live */
    public QuotaBook(Ledger ledger, Messenger messenger, Supplier<Set<String>> others, LongSupplier nanoTime) {
        this.ledger = ledger;
        this.messenger = messenger;
        this.others = others;
        this.nanoTime = nanoTime;
        messenger.answer(Messenger.Kind.SPENDING, this::hear);
    }

    /** Takes up changes of the rows, and tells the other nodes what this one has spent. A lost message only lets more through. */
    public void tick() {
        refresh();
        Packer out = new Packer();
        copy.buckets().forEach((key, bucket) -> {
            long tokens = bucket.tell();
            if (tokens > 0) {
                out.fixed(key.warehouse().value()).text(key.holder()).number(tokens);
            }
        });
        byte[] message = out.pack();
        for (String node : message.length == 0 ? Set.<String>of() : others.get()) {
            var _ = messenger.ask(node, Messenger.Kind.SPENDING, message);
        }
    }

    /** It may read the disk. */
    public synchronized void refresh() {
        if (QuotaRows.version(ledger.rows()) != copy.version()) {
            copy = ledger.read(this::read);
        }
    }

    boolean isEmpty() {
        return copy.quotas().isEmpty();
    }

    /** Null unless the holder's requests are capped. */
    @Nullable
    Bucket bucket(WarehouseId warehouse, String holder) {
        return copy.buckets().get(new Key(warehouse, holder));
    }

    boolean capsTables(WarehouseId warehouse, String holder) {
        Quota quota = copy.quotas().get(new Key(warehouse, holder));
        return quota != null && quota.tables() != null;
    }

    long now() {
        return nanoTime.getAsLong();
    }

    private Copy read(Rows rows) {
        Map<Key, Quota> quotas = Maps.uniqueIndex(QuotaRows.all(rows), Key::of);
        Map<Key, Bucket> buckets = new HashMap<>();
        quotas.forEach((key, quota) -> {
            Bucket known = copy.buckets().get(key);
            Long rate = quota.requestsPerSecond();
            if (rate != null) {
                buckets.put(key, known != null && known.quota.equals(quota) ? known : new Bucket(quota, rate, now()));
            }
        });
        return new Copy(QuotaRows.version(rows), quotas, buckets);
    }

    private CompletableFuture<byte[]> hear(byte[] message) {
        for (Unpacker in = new Unpacker(message); in.hasMore(); ) {
            Bucket bucket = bucket(new WarehouseId(in.fixed()), in.text());
            long tokens = in.number();
            if (bucket != null) {
                bucket.debit(tokens, now());
            }
        }
        return CompletableFuture.completedFuture(new byte[0]);
    }
}
