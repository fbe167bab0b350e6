package io.waybill.ledger.raft.guard;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.alipay.sofa.jraft.entity.LogId;
import com.google.common.collect.Lists;
import com.google.common.util.concurrent.RateLimiter;
import io.waybill.ledger.raft.MachineClock;
import io.waybill.ledger.raft.MarkStore;
import io.waybill.ledger.raft.engine.Engine;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The marks that commits wait for. Each is a file of its own, named after its entry, so a write that lands late replaces
 * nothing, and one that is not answered can be sent again at once.
 */
final class CommitMarks {
    private static final Logger LOG = LoggerFactory.getLogger(CommitMarks.class);
    private static final Pattern NAME = Pattern.compile(".*/(\\d{1,18})-(\\d{1,18})");
    private static final int DELETERS = 8;

    private final MarkStore storage;
    private final MachineClock clock;
    private final Supplier<String> owner;
    private final Resender resender = new Resender();
    private final AtomicBoolean untidy = new AtomicBoolean();
    private final RateLimiter complaints = RateLimiter.create(1.0 / 30);
    private CompletableFuture<?> tidying = CompletableFuture.completedFuture(null);
    private volatile long tidyAt;

    /** @param owner gives the cluster and the node, as a path */
    CommitMarks(MarkStore storage, MachineClock clock, Supplier<String> owner) {
        this.storage = storage;
        this.clock = clock;
        this.owner = owner;
        this.tidyAt = clock.nanoTime();
    }

    /** The entries that a location has marks of, for a cluster or one of its nodes. */
    static List<LogId> in(MarkStore location, String owner) {
        return location.list(folder(owner)).stream()
                .map(NAME::matcher)
                .filter(Matcher::matches)
                .map(name -> new LogId(Long.parseLong(name.group(2)), Long.parseLong(name.group(1))))
                .toList();
    }

    /** Returns whether storage has it. */
    boolean write(LogId entry, byte[] content) {
        boolean stored = resender.write(storage, name(entry), content);
        untidy.set(true);
        return stored;
    }

    /** Starts to delete all but the highest, if that is due. One thread calls this. */
    void tidySoon() {
        if (tidying.isDone() && clock.nanoTime() - tidyAt >= 0 && untidy.getAndSet(false)) {
            tidying = CompletableFuture.runAsync(this::tidy, Engine.THREADS);
        }
    }

    private void tidy() {
        try {
            List<String> covered = in(storage, owner.get()).stream()
                    .sorted(Comparator.reverseOrder())
                    .skip(1)
                    .map(this::name)
                    .toList();
            Lists.partition(covered, covered.size() / DELETERS + 1).stream()
                    .map(some -> CompletableFuture.runAsync(() -> some.forEach(storage::delete), Engine.THREADS))
                    .toList()
                    .forEach(CompletableFuture::join);
            tidyAt = clock.nanoTime() + SECONDS.toNanos(1);
        } catch (RuntimeException e) {
            complain(e);
            untidy.set(true);
            tidyAt = clock.nanoTime() + MINUTES.toNanos(1);
        }
    }

    private String name(LogId entry) {
        return folder(owner.get()) + entry.getTerm() + "-" + entry.getIndex();
    }

    /** Released nodes look under this name. */
    private static String folder(String owner) {
        return "pledges/" + owner + "/";
    }

    private void complain(RuntimeException failure) {
        if (complaints.tryAcquire()) {
            LOG.warn("Cannot delete a mark under {} in storage: {}", folder(owner.get()), failure.toString());
        }
    }
}
