package io.waybill.ledger.raft.engine;

import static com.google.common.base.Preconditions.checkState;

import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.RaftOutter.EntryMeta;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.util.Utils;
import com.google.common.hash.Hashing;
import io.waybill.ledger.UnavailableException;
import io.waybill.ledger.raft.Member;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Halts a node whose leader has another entry where this node has a committed one. JRaft would only log that, and go on
 * with a store that differs. The alarm is kept on disk, since a restart forgets which entries were committed.
 */
public final class ForkAlarm {
    private static final int FINGERPRINT_BYTES = 256;

    private final Engine engine;
    private final Leadership leadership;
    private final long appliedAtStart;
    private final Path record;
    private final Consumer<String> halt;

    /** @param appliedAtStart how far the store had got, which JRaft does not know to be committed after a restart */
    public ForkAlarm(
            Engine engine, Leadership leadership, long appliedAtStart, Path raftDirectory, Consumer<String> halt) {
        this.engine = engine;
        this.leadership = leadership;
        this.appliedAtStart = appliedAtStart;
        this.record = raftDirectory.resolve("forked");
        this.halt = halt;
    }

    public void requireSilent() {
        checkState(!hasSounded(), "%s", complaint());
    }

    public boolean hasSounded() {
        return Files.exists(record);
    }

    /** Adds the fingerprint of the entry that a leader's request follows on from, if it brings no entries itself. */
    public AppendEntriesRequest fingerprinted(AppendEntriesRequest request) {
        LogEntry entry =
                request.getEntriesCount() == 0 ? held(request.getPrevLogIndex(), request.getPrevLogTerm()) : null;
        if (entry == null) {
            return request;
        }
        return request.toBuilder()
                .mergeUnknownFields(ExtraField.FINGERPRINT.with(fingerprint(entry.getData())))
                .build();
    }

    /** Checks every entry that a leader's request names or brings. */
    public void check(AppendEntriesRequest request) {
        long term = request.getTerm();
        Member known = term == leadership.term() ? leadership.leaderInTouch() : null;
        if (known != null && !known.equals(Peers.member(request.getServerId()))) {
            // Somebody forgot a vote. The leader that has no majority soon resigns, and its side is the one to halt.
            throw new UnavailableException("That term has another leader");
        }
        long index = request.getPrevLogIndex();
        LogId previous = new LogId(index, request.getPrevLogTerm());
        check(term, previous);
        ExtraField.FINGERPRINT.in(request).ifPresent(theirs -> checkContent(term, previous, () -> theirs));
        int offset = 0;
        for (EntryMeta entry : request.getEntriesList()) {
            LogId id = new LogId(++index, entry.getTerm());
            int from = offset;
            int to = from + Math.toIntExact(entry.getDataLen());
            check(term, id);
            checkContent(
                    term,
                    id,
                    () -> fingerprint(request.getData().substring(from, to).asReadOnlyByteBuffer()));
            offset = to;
        }
    }

    /** Checks the term of one entry of the log of the leader of a term. */
    public void check(long leadersTerm, LogId theirs) {
        if (theirs.getIndex() <= Math.max(engine.commitIndex(), appliedAtStart)) {
            long own = engine.termAt(theirs.getIndex());
            if (own != 0 && own != theirs.getTerm()) {
                raise(leadersTerm, "The leader has %s, and this node term %d there".formatted(theirs, own));
            }
        }
    }

    /** Raft takes two entries of one index and term for the same, and would never replace this node's. */
    private void checkContent(long leadersTerm, LogId id, LongSupplier theirs) {
        LogEntry own = held(id.getIndex(), id.getTerm());
        if (own != null && fingerprint(own.getData()) != theirs.getAsLong()) {
            raise(leadersTerm, "The leader and this node each have another entry as " + id);
        }
    }

    private @Nullable LogEntry held(long index, long term) {
        LogEntry entry = engine.termAt(index) == term ? engine.entryOnDisk(index) : null;
        return entry != null && entry.getId().getTerm() == term ? entry : null;
    }

    /** A round begins with its time, its length and its first proposer, so there is no need to read it all. */
    private static long fingerprint(@Nullable ByteBuffer data) {
        ByteBuffer all = data == null ? ByteBuffer.allocate(0) : data;
        ByteBuffer head = all.slice(all.position(), Math.min(all.remaining(), FINGERPRINT_BYTES));
        return Hashing.murmur3_128().hashBytes(head).asLong();
    }

    private void raise(long leadersTerm, String difference) {
        // The term is read last: only a deposed leader may lack a committed entry.
        if (leadersTerm >= engine.term()) {
            String cause = complaint();
            try {
                Files.writeString(record, difference + "\n");
                Utils.fsync(record.resolveSibling(".").toFile());
            } catch (IOException e) {
                cause += ". This could not be recorded: " + e;
            }
            halt.accept(cause);
            throw new IllegalStateException(cause);
        }
    }

    private String complaint() {
        return "This node holds committed entries that its cluster has lost (see %s). Keep its directory, and start with an empty one"
                .formatted(record);
    }
}
