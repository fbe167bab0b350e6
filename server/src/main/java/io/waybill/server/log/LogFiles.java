package io.waybill.server.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.waybill.catalog.Platform;
import io.waybill.server.http.Threads;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Lines in rotating files that only the node's own user can read. The newest are in {@code NAME-0.jsonl}. */
public final class LogFiles implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(LogFiles.class);
    private static final int FILES = 10;
    private static final Duration MAX_WAIT = Duration.ofSeconds(5);
    private static final Platform TIMERS = Platform.system();
    private static final long MAX_WAITING_BYTES = 8 << 20;

    /** A sync costs far more than a line, so while several callers wait for each, they are this far apart. */
    private static final long SYNC_PAUSE_NANOS = MILLISECONDS.toNanos(5);

    private static final long LAZY_MILLIS = 100;
    private static final Set<PosixFilePermission> PRIVATE = PosixFilePermissions.fromString("rw-------");

    private final Path directory;
    private final String name;
    private final long bytesPerFile;
    private final AtomicLong minorBytes = new AtomicLong();
    private final Queue<byte[]> waiting = new ConcurrentLinkedQueue<>();
    private final AtomicLong waitingBytes = new AtomicLong();
    private final AtomicReference<@Nullable CompletableFuture<Void>> nextFlush = new AtomicReference<>();
    private final AtomicInteger callers = new AtomicInteger();
    private final AtomicBoolean isLazyFlushPlanned = new AtomicBoolean();
    private final AtomicLong dropped = new AtomicLong();
    private final AtomicLong failures = new AtomicLong();
    private final ScheduledExecutorService writer;
    private volatile long nextSyncNanos = System.nanoTime();
    private @Nullable Newest newest;

    /** The open file, as this node left it. */
    private record Newest(FileChannel channel, Object fileKey, long size) {}

    public LogFiles(Path directory, String name, long maxBytes) {
        this.name = name;
        this.directory = directory;
        this.writer = Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().daemon().name(name).factory());
        this.bytesPerFile = Math.max(1, maxBytes / FILES);
        try {
            open().close();
            // Which of an earlier run's lines were minor is not known.
            minorBytes.set(Files.size(file(0)));
            for (int age = 0; age < FILES; age++) {
                if (Files.exists(file(age))) {
                    Files.setPosixFilePermissions(file(age), PRIVATE);
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot write " + file(0), e);
        }
    }

    /**
     * When the disk falls behind, callers write too: the node slows down and loses no line.
     *
     * @return completes once the line is on disk, or the disk has failed or stalled
     */
    public CompletableFuture<Void> append(byte[] line) {
        waiting.add(line);
        if (waitingBytes.addAndGet(line.length) > MAX_WAITING_BYTES) {
            flush();
        }
        return flushSoon();
    }

    /** Takes a line unless its like have filled half of the newest file, so that they alone never cause a rotation. */
    public boolean offerMinor(byte[] line) {
        boolean fits = minorBytes.addAndGet(line.length + 1L) <= bytesPerFile / 2;
        if (fits) {
            var _ = append(line);
        }
        return fits;
    }

    /**
     * For a line that nobody waits for. It goes with the next that somebody does, or else within a tenth of a second.
     *
     * @return false if it was dropped, since the disk has fallen behind
     */
    public boolean offerLazily(byte[] line) {
        if (waitingBytes.get() > MAX_WAITING_BYTES) {
            dropped.incrementAndGet();
            return false;
        }
        waiting.add(line);
        waitingBytes.addAndGet(line.length);
        if (!isLazyFlushPlanned.get() && !isLazyFlushPlanned.getAndSet(true)) {
            plan(MILLISECONDS.toNanos(LAZY_MILLIS), () -> {
                isLazyFlushPlanned.set(false);
                if (nextFlush.get() == null) {
                    flush();
                }
            });
        }
        return true;
    }

    @Override
    public void close() {
        writer.close();
        flush();
        release();
    }

    /** Oldest first. */
    public synchronized void forEachLine(Consumer<String> reader) {
        for (int age = FILES - 1; age >= 0; age--) {
            try {
                new String(Files.readAllBytes(file(age)), UTF_8).lines().forEach(reader);
            } catch (NoSuchFileException _) {
                // The files have not rotated that often.
            } catch (IOException e) {
                throw new UncheckedIOException("Cannot read " + file(age), e);
            }
        }
    }

    public synchronized void erase() {
        release();
        for (int age = FILES - 1; age >= 0; age--) {
            try {
                Files.deleteIfExists(file(age));
            } catch (IOException e) {
                LOG.error("Cannot delete {}: {}", file(age), e.toString());
            }
        }
    }

    /** All who ask before the flush begins share it. */
    private CompletableFuture<Void> flushSoon() {
        callers.incrementAndGet();
        CompletableFuture<Void> flushed = new CompletableFuture<>();
        CompletableFuture<Void> planned = nextFlush.compareAndExchange(null, flushed);
        if (planned != null) {
            return planned;
        }
        plan(nextSyncNanos - System.nanoTime(), () -> {
            nextSyncNanos = System.nanoTime() + (callers.getAndSet(0) > 1 ? SYNC_PAUSE_NANOS : 0);
            nextFlush.set(null);
            flush();
            flushed.completeAsync(() -> null, Threads.VIRTUAL);
        });
        // There are hundreds of flushes a second, and a timer for each would wake a thread.
        var _ = TIMERS.after(MAX_WAIT).thenRun(() -> flushed.complete(null));
        return flushed;
    }

    private void plan(long delayNanos, Runnable job) {
        try {
            var _ = writer.schedule(job, delayNanos, NANOSECONDS);
        } catch (RejectedExecutionException _) {
            job.run();
        }
    }

    /** Writes the lines that wait. */
    public synchronized void flush() {
        Queue<byte[]> lines = new ArrayDeque<>();
        for (int left = waiting.size(); left > 0; left--) {
            lines.add(waiting.remove());
        }
        int count = lines.size();
        long bytes = lines.stream().mapToLong(line -> line.length).sum();
        try {
            while (!lines.isEmpty()) {
                fillNewest(lines);
            }
        } catch (IOException e) {
            release();
            failures.incrementAndGet();
            LOG.error("{} lost up to {} lines: {}", file(0), count, e.toString());
        } finally {
            waitingBytes.addAndGet(-bytes);
        }
        if (dropped.get() > 0) {
            LOG.error("The disk fell behind, and {} lacks {} lines", file(0), dropped.getAndSet(0));
        }
    }

    /** How often lines have been lost. */
    public long failures() {
        return failures.get();
    }

    private void fillNewest(Queue<byte[]> lines) throws IOException {
        Newest file = current();
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        while (file.size + out.size() < bytesPerFile && !lines.isEmpty()) {
            out.writeBytes(lines.remove());
            out.write('\n');
        }
        write(file.channel, out.toByteArray());
        file.channel.force(false);
        newest = new Newest(file.channel, file.fileKey, file.size + out.size());
        if (newest.size >= bytesPerFile) {
            release();
            for (int age = FILES - 1; age > 0; age--) {
                if (Files.exists(file(age - 1))) {
                    Files.move(file(age - 1), file(age), REPLACE_EXISTING);
                }
            }
            open().close();
            minorBytes.set(0);
        }
    }

    /** The file stays open, unless an operator has moved, deleted or cut it. */
    private Newest current() throws IOException {
        try {
            BasicFileAttributes now = Files.readAttributes(file(0), BasicFileAttributes.class);
            if (newest != null && newest.fileKey.equals(now.fileKey()) && newest.size == now.size()) {
                return newest;
            }
        } catch (NoSuchFileException _) {
            // It is made again.
        }
        release();
        FileChannel channel = open();
        try {
            if (endsInATornLine()) {
                write(channel, new byte[] {'\n'});
            }
            Object fileKey =
                    Files.readAttributes(file(0), BasicFileAttributes.class).fileKey();
            newest = new Newest(channel, fileKey, channel.size());
            return newest;
        } catch (IOException e) {
            channel.close();
            throw e;
        }
    }

    private static void write(FileChannel file, byte[] bytes) throws IOException {
        Channels.newOutputStream(file).write(bytes);
    }

    private synchronized void release() {
        try {
            if (newest != null) {
                newest.channel.close();
            }
        } catch (IOException e) {
            LOG.error("Cannot close {}: {}", file(0), e.toString());
        } finally {
            newest = null;
        }
    }

    private boolean endsInATornLine() throws IOException {
        try (FileChannel file = FileChannel.open(file(0))) {
            ByteBuffer last = ByteBuffer.allocate(1);
            return file.size() > 0 && file.read(last, file.size() - 1) == 1 && last.get(0) != '\n';
        }
    }

    private FileChannel open() throws IOException {
        if (!Files.isDirectory(directory)) {
            Files.createDirectories(
                    directory, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        }
        return FileChannel.open(file(0), Set.of(CREATE, APPEND), PosixFilePermissions.asFileAttribute(PRIVATE));
    }

    private Path file(int age) {
        return directory.resolve(name + "-" + age + ".jsonl");
    }
}
