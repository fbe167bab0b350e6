package io.waybill.server.credentials;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.base.Throwables;
import com.google.common.hash.Hashing;
import io.waybill.ledger.Messenger;
import io.waybill.ledger.Packer;
import io.waybill.ledger.Unpacker;
import io.waybill.server.credentials.Mint.Lack;
import io.waybill.server.credentials.Mint.Minted;
import io.waybill.server.credentials.Mint.Session;
import io.waybill.storage.s3.Sts;
import io.waybill.tables.files.Parallel;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Gives each session's keys one home among the live nodes, so that STS is called once for the cluster. The others ask the
 * home, which shows them nothing that their own identity could not get. A home only saves calls: a node that hears nothing
 * from it calls STS itself.
 */
public final class KeyExchange {
    /** A home's longest line, and its call. */
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    // What a reply begins with. Any lower number is that of a cause for a lack.
    private static final int KEYS = 'K';
    private static final int NOT_HERE = 'O';

    private final String self;
    private final Supplier<Set<String>> homes;
    private final @Nullable Messenger messenger;

    /** By their settings, so that no node gets keys from an identity or a store that is not its own. */
    private final Map<String, Mint> mints = new ConcurrentHashMap<>();

    /** @param homes the nodes that can be asked. It may block */
    public KeyExchange(String self, Supplier<Set<String>> homes, @Nullable Messenger messenger) {
        this.self = self;
        this.homes = homes;
        this.messenger = messenger;
        if (messenger != null) {
            messenger.answer(Messenger.Kind.KEYS, this::answer);
        }
    }

    public static KeyExchange alone() {
        return new KeyExchange("", Set::of, null);
    }

    /** @param settings a hash of all that the mint depends on */
    void open(String settings, Mint mint) {
        mints.put(settings, mint);
    }

    void close(String settings, Mint mint) {
        mints.remove(settings, mint);
    }

    /**
     * Blocks.
     *
     * @throws Lack if the session's home, or else this node, can get none
     */
    Minted keysFor(String settings, Mint own, Session session, boolean isRenewal) {
        String home = homeOf(session);
        Minted fromHome = messenger == null || home.equals(self)
                ? null
                : read(messenger
                        .ask(
                                home,
                                Messenger.Kind.KEYS,
                                new Packer()
                                        .text(settings)
                                        .flag(isRenewal)
                                        .raw(session.pack())
                                        .pack())
                        .orTimeout(PATIENCE.toMillis(), TimeUnit.MILLISECONDS)
                        .exceptionally(_ -> new byte[] {NOT_HERE})
                        .join());
        return fromHome != null ? fromHome : Parallel.await(own.keysFor(session, isRenewal));
    }

    /** By the highest hash, so that a node which leaves or returns moves only its own. */
    private String homeOf(Session session) {
        long hash = session.hash().asLong();
        return homes.get().stream()
                .max(Comparator.comparingLong(node -> Hashing.murmur3_128()
                        .newHasher()
                        .putLong(hash)
                        .putString(node, UTF_8)
                        .hash()
                        .asLong()))
                .orElse(self);
    }

    private CompletableFuture<byte[]> answer(byte[] message) {
        Unpacker in = new Unpacker(message);
        Mint mint = mints.get(in.text());
        if (mint == null) {
            return completedFuture(new byte[] {NOT_HERE});
        }
        boolean isRenewal = in.flag();
        return mint.keysFor(Session.read(in), isRenewal)
                .thenApply(KeyExchange::pack)
                .exceptionally(failure -> {
                    Lack.Cause why =
                            Throwables.getRootCause(failure) instanceof Lack lack ? lack.why : Lack.Cause.FAILED;
                    return new byte[] {(byte) why.ordinal()};
                });
    }

    private static byte[] pack(Minted minted) {
        Sts.Keys keys = minted.keys();
        return new Packer()
                .tag(KEYS)
                .text(keys.id())
                .text(keys.secret())
                .text(keys.token())
                .number(keys.expiry().toEpochMilli())
                .number(minted.freshUntil().toEpochMilli())
                .pack();
    }

    /** Null if this node is to try by itself, as when only the home cannot reach STS. */
    private static @Nullable Minted read(byte[] reply) {
        Unpacker in = new Unpacker(reply);
        int kind = in.tag();
        if (kind == KEYS) {
            return new Minted(
                    new Sts.Keys(in.text(), in.text(), in.text(), Instant.ofEpochMilli(in.number())),
                    Instant.ofEpochMilli(in.number()));
        }
        if (kind == NOT_HERE || kind == Lack.Cause.FAILED.ordinal()) {
            return null;
        }
        throw new Lack(Lack.Cause.values()[kind]);
    }
}
