package io.waybill.catalog.upkeep;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Guesses from one table's loads and commits whether a MERGE, UPDATE or DELETE is running on it. A stock client does not say
 * so, and if a compaction takes one of its files it fails without a request. A wrong guess costs a statement or some delay,
 * and never a row. Times are milliseconds on any one clock. It is not thread-safe. See journal/yielding.md.
 */
final class Traffic {
    /** So that an hourly job stays known. */
    static final Duration MEMORY = Duration.ofHours(2);

    /** Every statement begins with a load. A table with more clients than this forgets those that have been silent longest. */
    private static final int MAX_CLIENTS = 2000;

    static final long NEVER = Long.MIN_VALUE / 2;

    /** What a commit says of its sender. */
    enum Commit {
        APPEND,
        /** Any other that is no statement, such as a sink's upsert. */
        OTHER,
        STATEMENT
    }

    private static final class Client {
        long seenAt = NEVER;
        /** When it came back from a silence. */
        long arrivedAt = NEVER;
        /** Its last load, unless a statement of its has ended since. */
        long loadedAt = NEVER;

        long changedRowsAt = NEVER;
        long wroteAt = NEVER;
    }

    private final Map<String, Client> clients = new LinkedHashMap<>(16, 0.75f, true) {
        @Override
        protected boolean removeEldestEntry(Map.Entry<String, Client> eldest) {
            return size() > MAX_CLIENTS;
        }
    };

    private long longestStatement;
    private long usedAt;

    /** Statements that began before anybody watched may run until this time. */
    private final long blindUntil;

    /** @param changedAt the table's last commit. If that is recent, the table may have statements that nobody has seen begin */
    Traffic(long now, long changedAt, long longestStatement) {
        this.longestStatement = longestStatement;
        this.usedAt = changedAt;
        this.blindUntil = now - changedAt < longestStatement ? now + longestStatement : NEVER;
    }

    void expect(long longestStatement) {
        this.longestStatement = longestStatement;
    }

    void loaded(String client, long now) {
        seen(client, now).loadedAt = now;
    }

    void committed(String client, Commit commit, long now) {
        Client sender = seen(client, now);
        if (commit != Commit.STATEMENT) {
            sender.wroteAt = now;
        } else {
            sender.changedRowsAt = now;
            unloaded(client);
        }
    }

    /** No statement will come of a client's loads so far. */
    void unloaded(String client) {
        Client known = clients.get(client);
        if (known != null) {
            known.loadedAt = NEVER;
        }
    }

    /** Whether anybody has loaded the table or committed to it lately. */
    boolean isInUse(long now) {
        return now - usedAt < longestStatement;
    }

    boolean isBlind(long now) {
        return now < blindUntil;
    }

    boolean mayHaveStatement(long now) {
        return clients.values().stream()
                .anyMatch(client -> now - client.loadedAt < longestStatement && isSuspect(client, now));
    }

    /** Whether a client's loads are taken for the start of a statement. */
    boolean isSuspect(String client, long now) {
        Client known = clients.get(client);
        return known != null && isSuspect(known, now);
    }

    /** One that has changed rows may do so again. One that has just arrived may be about to, until it shows that it appends. */
    private boolean isSuspect(Client client, long now) {
        return now - client.changedRowsAt < MEMORY.toMillis()
                || (now - client.arrivedAt < longestStatement && client.wroteAt < client.arrivedAt);
    }

    private Client seen(String name, long now) {
        Client client = clients.computeIfAbsent(name, _ -> new Client());
        if (now - client.seenAt >= longestStatement) {
            client.arrivedAt = now;
        }
        client.seenAt = now;
        usedAt = now;
        return client;
    }
}
