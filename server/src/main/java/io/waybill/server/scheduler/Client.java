package io.waybill.server.scheduler;

import static io.waybill.server.scheduler.Time.MILLI;
import static io.waybill.server.scheduler.Time.SECOND;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** What a node has lately seen of one client: whether its loads lead to commits, what it has begun, and its timeout. */
final class Client {
    /** A client is a writer while it makes a change for so many reads. */
    private static final int CREDIT_PER_CHANGE = 4;

    private static final int MOST_CREDIT = 64;

    /** So the odd commit of a client that mostly reads does not put its next reads among the writers'. */
    private static final int MOST_DEBT = 16;

    private static final double FEW_READS = 8;
    private static final long READS_REMEMBERED = 2 * SECOND;

    private static final int FIRST_PASSES = 8;
    /** All clients behind one proxy count as one, if they do not name themselves. */
    private static final int MOST_PASSES = 1024;

    private static final long PASS_LASTS = 3 * SECOND;

    /** A client that hangs up sooner has left for another reason, such as a failover. */
    private static final long SHORTEST_TIMEOUT = 400 * MILLI;

    private static final long TIMEOUT_REMEMBERED = 60 * SECOND;

    /** @param isLoaded whether a load has used it, which may have been another operation's. It is then still good for a change */
    private record Pass(int table, long until, boolean isLoaded) {}

    private int credit;
    private int loads;
    private double reads;
    private long readAt;
    private @Nullable Pass[] passes = new Pass[FIRST_PASSES];
    private int nextPass;
    private long timeout;
    private long hungUpAt;
    private boolean transacts;

    /** The kind of a read that begins an operation. */
    Kind read(long now) {
        if (credit > 0) {
            return Kind.NEW;
        }
        reads = 1 + reads * Math.exp((double) Math.min(0, readAt - now) / READS_REMEMBERED);
        readAt = now;
        return reads > FEW_READS ? Kind.BROWSING : Kind.READING;
    }

    int recentReads() {
        return (int) reads;
    }

    /**
     * Whether a standard commit ends an operation, as it does if its writer has loaded tables, however long ago. It has then
     * written files too, and each moment makes a conflict likelier.
     */
    boolean hasPrepared() {
        boolean hasLoaded = loads > 0;
        loads -= hasLoaded ? 1 : 0;
        return hasLoaded;
    }

    /** @param isFirst whether it may be the first of its operation */
    void loaded(boolean isFirst) {
        credit = isFirst ? Math.max(credit - 1, -MOST_DEBT) : credit;
        loads = Math.min(loads + 1, MOST_CREDIT);
    }

    void changed() {
        credit = Math.min(credit + CREDIT_PER_CHANGE, MOST_CREDIT);
    }

    /** Whether it has sent a transaction, so that any load of its may be for a further table of one. */
    boolean transacts() {
        return transacts;
    }

    void noteTransaction() {
        transacts = true;
    }

    /** Has its next request about a table count as part of an operation that has begun. */
    void grantPass(int table, long now) {
        Pass oldest = passes[nextPass];
        if (oldest != null && now < oldest.until && passes.length < MOST_PASSES) {
            nextPass = passes.length;
            passes = Arrays.copyOf(passes, 2 * passes.length);
        }
        passes[nextPass] = new Pass(table, now + PASS_LASTS, false);
        nextPass = (nextPass + 1) % passes.length;
    }

    boolean takePass(int table, boolean isChange, long now) {
        return (isChange && takePass(table, true, true, now)) || takePass(table, false, isChange, now);
    }

    private boolean takePass(int table, boolean isLoaded, boolean isChange, long now) {
        for (int i = 0; i < passes.length; i++) {
            Pass pass = passes[i];
            if (pass != null && pass.table == table && pass.isLoaded == isLoaded && now < pass.until) {
                passes[i] = isChange ? null : new Pass(table, pass.until, true);
                return true;
            }
        }
        return false;
    }

    /** A timeout costs a new connection and is retried at once, whereas a refusal is cheap and sends its client away. */
    void hungUp(long age, long now) {
        timeout = Math.max(age, SHORTEST_TIMEOUT);
        hungUpAt = now;
    }

    long timeout(long now) {
        return now - hungUpAt < TIMEOUT_REMEMBERED ? timeout : Long.MAX_VALUE;
    }
}
