package io.waybill.server.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import io.waybill.server.log.LogFiles;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;

/**
 * The changes that a node has let through and not yet logged. Each is on disk before it can land, and if the node dies
 * its next start puts it in the audit log, with no status.
 */
final class OpenChanges implements AutoCloseable {
    private static final long MAX_BYTES = 40 << 20;
    private static final byte[] ENDED = "{}".getBytes(UTF_8);

    private final LogFiles log;
    private final LogFiles journal;
    private final long keptBytes;
    private final SequencedMap<Long, Change> open = new LinkedHashMap<>();
    private long lastNumber;
    private long written;

    /**
     * @param offset how much the journal had taken before it
     * @param failures how often the log had failed before it
     */
    record Change(long number, long offset, long failures, byte[] line, CompletableFuture<Void> stored) {}

    OpenChanges(Path directory, long maxBytes, LogFiles log) {
        long size = Math.min(maxBytes, MAX_BYTES);
        this.log = log;
        this.journal = new LogFiles(directory, "open", size);
        this.keptBytes = size / 2;
        recover();
    }

    synchronized Change begin(AuditLine line) {
        // One that would be rotated out of the journal before its answer is logged now.
        while (!open.isEmpty() && written - open.firstEntry().getValue().offset > keptBytes) {
            logUnanswered(open.pollFirstEntry().getValue().line);
        }
        byte[] unanswered = line.copy().put("status", null).bytes();
        long number = ++lastNumber;
        Change change =
                new Change(number, written, log.failures(), unanswered, journal.append(entry(number, unanswered)));
        open.put(number, change);
        return change;
    }

    /** Its line is in the audit log, unless that has failed. If this is lost in a crash, it only gets a second one. */
    synchronized void end(Change change) {
        open.remove(change.number);
        if (log.failures() == change.failures) {
            var _ = journal.offerLazily(entry(change.number, ENDED));
        }
    }

    @Override
    public synchronized void close() {
        open.values().forEach(change -> logUnanswered(change.line));
        open.clear();
        journal.close();
        eraseOnceLogged();
    }

    private void logUnanswered(byte[] line) {
        var _ = log.append(line);
    }

    private byte[] entry(long number, byte[] json) {
        byte[] entry = Bytes.concat((number + " ").getBytes(UTF_8), json);
        written += entry.length + 1;
        return entry;
    }

    private void recover() {
        Map<String, String> left = new LinkedHashMap<>();
        journal.forEachLine(entry -> {
            int space = entry.indexOf(' ');
            if (space > 0 && entry.endsWith(" {}")) {
                left.remove(entry.substring(0, space));
            } else if (space > 0 && entry.endsWith("\"status\":null}")) {
                // Anything else was torn by the crash, before its change was let through.
                left.put(entry.substring(0, space), entry.substring(space + 1));
            }
        });
        left.values().forEach(line -> logUnanswered(line.getBytes(UTF_8)));
        // So that no new change ends one that is still in the journal.
        left.keySet()
                .forEach(number -> lastNumber = Math.max(lastNumber, requireNonNullElse(Longs.tryParse(number), 0L)));
        eraseOnceLogged();
    }

    /** If the log's disk has failed, the next start tries again. */
    private void eraseOnceLogged() {
        log.flush();
        if (log.failures() == 0) {
            journal.erase();
        }
    }
}
