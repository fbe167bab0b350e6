package io.waybill.ledger.raft;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.alipay.sofa.jraft.entity.LogId;
import com.google.common.collect.Comparators;
import com.google.common.util.concurrent.RateLimiter;
import io.waybill.ledger.Packer;
import io.waybill.ledger.Unpacker;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** How far each node's disk has got, remembered away from that disk: by the other nodes, and in the mark store. */
final class Marks {
    private static final Logger LOG = LoggerFactory.getLogger(Marks.class);
    private static final int FORMAT = 1;

    private final RaftConfig config;
    private final DataDirectory directory;
    private final Map<String, LogId> ofPeers = new ConcurrentHashMap<>();
    private final RateLimiter complaints = RateLimiter.create(1.0 / 30);
    private volatile LogId own = new LogId();
    private LogId published = own;
    private @Nullable CompletableFuture<LogId> reading;

    Marks(RaftConfig config, DataDirectory directory) {
        this.config = config;
        this.directory = directory;
    }

    LogId own() {
        return own;
    }

    /** The entry is committed and on this node's disk, so the log can never rightly end before it again. */
    void advance(LogId durable) {
        own = durable;
    }

    LogId of(String peer) {
        return ofPeers.getOrDefault(peer, new LogId());
    }

    void remember(Survey survey) {
        survey.profiles().forEach((member, profile) -> ofPeers.merge(member.id(), profile.mark(), Comparators::max));
    }

    /** What this node published before it started, or null while the mark store does not answer. */
    @Nullable
    LogId stored() {
        if (reading == null || reading.isCompletedExceptionally()) {
            reading = CompletableFuture.supplyAsync(this::read, Engine.THREADS);
        }
        return reading.copy()
                .orTimeout(1, SECONDS)
                .exceptionally(this::complain)
                .join();
    }

    void publish() {
        LogId mark = own;
        if (!mark.equals(published)) {
            try {
                config.marks.write(
                        name(), LogIds.write(mark, new Packer().tag(FORMAT)).pack());
                published = mark;
            } catch (RuntimeException e) {
                complain(e);
            }
        }
    }

    private LogId read() {
        byte[] bytes = config.marks.read(name());
        if (bytes == null) {
            return new LogId();
        }
        Unpacker in = new Unpacker(bytes);
        if (in.tag() != FORMAT) {
            throw new IllegalStateException("The mark has an unknown format");
        }
        return LogIds.read(in);
    }

    private String name() {
        return DataDirectory.name(directory.cluster()) + "/" + config.self.id();
    }

    private @Nullable LogId complain(Throwable failure) {
        if (complaints.tryAcquire()) {
            LOG.warn("Cannot reach the progress mark {} in storage: {}", name(), failure.toString());
        }
        return null;
    }
}
