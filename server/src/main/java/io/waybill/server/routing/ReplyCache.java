package io.waybill.server.routing;

import static java.util.Objects.requireNonNullElse;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.waybill.catalog.Operation;
import io.waybill.catalog.Request;
import io.waybill.ledger.HeapShare;
import io.waybill.ledger.Unpacker;
import io.waybill.protocol.WarehouseId;
import io.waybill.server.routing.ReplyDelta.Base;
import java.util.EnumSet;
import java.util.Set;
import org.apache.iceberg.catalog.Namespace;
import org.jspecify.annotations.Nullable;

/**
 * The last reply that this node fetched for each table, most of which is in the next one too. It only saves bytes between
 * nodes. Every request still reaches the owner, so what is held here cannot be stale, skip a turn or pass a grant by.
 */
public final class ReplyCache {
    private static final Set<Operation> SHOW_A_TABLE =
            EnumSet.of(Operation.LOAD_TABLE, Operation.COMMIT_TABLE, Operation.LOAD_CHANGES);
    private static final int BYTES_PER_ENTRY = 256;

    private final Cache<Key, Base> replies = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(HeapShare.FORWARDED.bytes())
            .weigher(ReplyCache::weigh)
            .build();

    private record Key(WarehouseId warehouse, Namespace namespace, String table, boolean refsOnly) {}

    /** What this node holds for one request. It stays valid whatever leaves the cache meanwhile. */
    final class Held {
        private final Key key;
        private final Base base;
        private final boolean mayBePartial;

        private Held(Request request) {
            boolean refsOnly = "refs".equals(request.parameters().get("snapshots"));
            this.key = new Key(request.warehouse(), request.namespace(), request.name(), refsOnly);
            this.base = requireNonNullElse(replies.getIfPresent(key), Base.NONE);
            this.mayBePartial = request.operation() == Operation.LOAD_CHANGES;
        }

        Offer offer() {
            return base.offer();
        }

        /** Decodes the owner's reply and keeps it, unless it may hold only the newest part of what is kept. */
        byte[] complete(Unpacker delta, int length) {
            Base reply = ReplyDelta.decode(delta, base, length);
            if (!mayBePartial || length > base.bytes().length) {
                replies.put(key, reply);
            }
            return reply.bytes();
        }
    }

    /** Null if the request's reply shares nothing with others. */
    @Nullable
    Held heldFor(Request request) {
        return SHOW_A_TABLE.contains(request.operation()) ? new Held(request) : null;
    }

    private static int weigh(Key key, Base reply) {
        int names = key.table.length();
        for (String level : key.namespace.levels()) {
            names += level.length();
        }
        return BYTES_PER_ENTRY
                + 2 * names
                + (Long.BYTES + Integer.BYTES) * reply.starts().length
                + reply.bytes().length;
    }
}
