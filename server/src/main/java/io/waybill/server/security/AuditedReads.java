package io.waybill.server.security;

import com.google.common.base.Splitter;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.waybill.server.http.Call;
import io.waybill.server.http.Route;
import io.waybill.server.log.LogFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Who was shown which table or view, or given access to its files. Engines load a table again and again, so a reader gets
 * one line for it in each minute. No read waits for the disk, and reads have files of their own, so they push no change out.
 */
final class AuditedReads implements AutoCloseable {
    private static final String SEVERAL = "/v1/tables/load";
    private static final Splitter LEVELS = Splitter.on('\u001f');
    private static final long MINUTE_MILLIS = 60_000;
    private static final int SLOTS = 1 << 17;

    private final LogFiles files;
    private final InstantSource clock;

    /** Its key is secret, so that nobody can make a read pass for one that has been logged. */
    private final HashFunction hash = Hashing.sipHash24(new SecureRandom().nextLong(), new SecureRandom().nextLong());

    /** The hashes of recent lines. One that is pushed out is only logged again. */
    private final AtomicLongArray logged = new AtomicLongArray(SLOTS);

    AuditedReads(Path directory, long maxBytes, InstantSource clock) {
        this.files = new LogFiles(directory, "reads", maxBytes);
        this.clock = clock;
    }

    /** The same route, which logs its successes if those show a table or a view. */
    Route watch(Route route) {
        String path = route.path();
        boolean shows = (path.contains("{table}") || path.contains("{view}") || path.equals(SEVERAL))
                && !route.method().equals("HEAD")
                && !path.endsWith("/metrics");
        if (!shows) {
            return route;
        }
        String operation = route.method() + " " + path;
        return route.handledBy(call -> route.handler().apply(call).thenApply(reply -> {
            if (reply.status() < 400 && path.equals(SEVERAL)) {
                scopesIn(call).forEach(it -> log(call, operation, String.join("\u001f", it.namespace()), it.table()));
            } else if (reply.status() < 400) {
                log(call, operation, call.variable("namespace"), call.variable("table") + call.variable("view"));
            }
            return reply;
        }));
    }

    @Override
    public void close() {
        files.close();
    }

    private void log(Call call, String operation, String namespace, String name) {
        long now = clock.millis();
        String principal = call.principal().name();
        String user = call.query().getOrDefault(TokenGate.END_USER, "");
        String prefix = call.warehouse().prefix();
        Hasher hasher = hash.newHasher().putLong(now / MINUTE_MILLIS).putInt(operation.hashCode());
        for (String text : List.of(principal, user, prefix, namespace, name)) {
            hasher.putInt(text.length()).putUnencodedChars(text);
        }
        long id = hasher.hash().asLong();
        int slot = (int) id & (SLOTS - 1);
        if (logged.get(slot) == id) {
            return;
        }
        AuditLine line = AuditLog.line(Instant.ofEpochMilli(now), call.principal(), call.query(), operation)
                .putAny(Call.PREFIX, prefix)
                .put("client", call.connection())
                .putScopes("on", List.of(new Scope(LEVELS.splitToList(namespace), name)));
        if (files.offerLazily(line.bytes())) {
            logged.set(slot, id);
        }
    }

    private static List<Scope> scopesIn(Call call) {
        try {
            return NamedScopes.identifiers(call.body());
        } catch (IOException e) {
            throw new UncheckedIOException("The catalog has accepted this body", e);
        }
    }
}
