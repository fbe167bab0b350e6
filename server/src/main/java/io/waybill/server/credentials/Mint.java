package io.waybill.server.credentials;

import com.google.common.base.Strings;
import com.google.common.base.Suppliers;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.common.util.concurrent.RateLimiter;
import com.google.common.util.concurrent.Uninterruptibles;
import io.waybill.ledger.HeapShare;
import io.waybill.ledger.Packer;
import io.waybill.ledger.Unpacker;
import io.waybill.storage.s3.Sts;
import io.waybill.tables.memory.SharedCaches;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gets keys from one warehouse's STS, at the pace that it allows, and keeps those for which this node is the home. */
final class Mint implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Mint.class);
    private static final int BYTES_PER_ENTRY = 2 << 10;
    private static final int MAX_TRIES = 3;

    /** Keys that have more than this part of their lifetime left to be given out are replaced only if STS has time. */
    private static final int PART_TO_INSIST = 12;

    /**
     * All that decides what keys open, and whose they are.
     *
     * @param principalId keeps a principal from the keys of an earlier one of its name
     */
    record Session(@Nullable String role, String user, String principalId, String policy) {
        byte[] pack() {
            return new Packer()
                    .text(Strings.nullToEmpty(role))
                    .text(user)
                    .text(principalId)
                    .text(policy)
                    .pack();
        }

        static Session read(Unpacker in) {
            return new Session(Strings.emptyToNull(in.text()), in.text(), in.text(), in.text());
        }

        HashCode hash() {
            return Hashing.sha256().hashBytes(pack());
        }
    }

    record Minted(Sts.Keys keys, Instant freshUntil) implements Slot.Perishable {}

    /** Why there are no keys. The positions of its causes go between nodes. */
    static final class Lack extends RuntimeException {
        private static final long serialVersionUID = 1;

        enum Cause {
            POLICY_TOO_LARGE,
            THROTTLED,
            FAILED
        }

        final Cause why;

        Lack(Cause why) {
            super(why.name(), null, false, false);
            this.why = why;
        }
    }

    private final Supplier<Sts> sts;
    private final AtomicBoolean hasClient = new AtomicBoolean();
    private final Duration lifetime;
    private final InstantSource clock;
    private final StsPacer pacer = new StsPacer(System.nanoTime());
    private final RateLimiter warnings = RateLimiter.create(0.1);
    private final SharedCaches.Part<HashCode, Slot<Minted>> cache;

    /** @param sts is asked once, when the first keys are wanted, since a client is too large to make for every idle warehouse */
    Mint(Supplier<Sts> sts, Terms terms, SharedCaches caches, InstantSource clock) {
        this.sts = Suppliers.memoize(() -> {
            Sts client = sts.get();
            hasClient.set(true);
            return client;
        });
        if (terms.warehouse().isFirst()) {
            var _ = this.sts.get(); // So that a wrong setting stops the node's start.
        }
        this.lifetime = terms.lifetime();
        this.clock = clock;
        // These cost a call to STS each, and a handout only a message.
        this.cache = Vending.cache(caches, "keys", HeapShare.VENDED_CREDENTIALS.bytes() * 3 / 4 / BYTES_PER_ENTRY);
    }

    /** @param isRenewal whether the asker has keys, and so would rather wait for newer ones than get the same */
    CompletableFuture<Minted> keysFor(Session session, boolean isRenewal) {
        return cache.computeIfAbsent(session.hash(), _ -> new Slot<>(clock))
                .get(isRenewal, left -> atItsTurn(session, left.compareTo(lifetime.dividedBy(PART_TO_INSIST)) > 0));
    }

    /** Blocks, and is not paced. */
    Minted call(Session session) throws IOException {
        Sts.Keys keys = sts.get().assumeRole(session.role(), session.user(), session.policy(), lifetime);
        Instant now = clock.instant();
        return new Minted(keys, now.plus(Duration.between(now, keys.expiry()).dividedBy(2)));
    }

    @Override
    public void close() {
        if (hasClient.get()) {
            sts.get().close();
        }
    }

    private Minted atItsTurn(Session session, boolean canBePutOff) {
        for (int tries = 0; tries < MAX_TRIES; tries++) {
            long wait = pacer.enter(session.user(), canBePutOff, System.nanoTime());
            if (wait == StsPacer.NEVER) {
                break;
            }
            try {
                Uninterruptibles.sleepUninterruptibly(Duration.ofNanos(wait));
                Minted minted = call(session);
                pacer.succeeded(System.nanoTime());
                return minted;
            } catch (Sts.Throttled _) {
                pacer.throttled(System.nanoTime());
                warn("STS throttles this account, so the node spaces its calls out");
            } catch (Sts.PolicyTooLarge _) {
                throw new Lack(Lack.Cause.POLICY_TOO_LARGE);
            } catch (IOException e) {
                warn("No credentials can be vended. " + e.getMessage());
                throw new Lack(Lack.Cause.FAILED);
            } finally {
                pacer.leave(session.user());
            }
        }
        throw new Lack(Lack.Cause.THROTTLED);
    }

    private void warn(String message) {
        if (warnings.tryAcquire()) {
            LOG.warn("{}", message);
        }
    }
}
