package io.waybill.client.compaction;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.apache.iceberg.inmemory.InMemoryInputFile;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.io.SeekableInputStream;
import org.apache.iceberg.util.ThreadPools;

/**
 * Storage that fetches a task's next small files while the task reads one. Like upkeep, Spark's reader names all of a task's
 * files on the task's thread, and then opens them one by one in that order, so it would wait for storage at each.
 *
 * <p>It changes no answer. A file that cannot be fetched, or that has another length than stated, is opened as usual.
 */
public final class ReadAhead implements FileIO {
    static final int FILES_AHEAD = 16;
    static final int MAX_FILE_BYTES = 512 << 10;

    private static final long serialVersionUID = 1;

    /** Some that have been read stay, since a delete file is opened again for each data file that it applies to. */
    private static final int FILES_KEPT = 4 * FILES_AHEAD;

    /** They leave the tasks some of the 50 connections that an S3 client has by default. */
    private static final Executor FETCHERS = ThreadPools.newExitingWorkerPool("waybill-read-ahead", 32);

    private static final ThreadLocal<Task> TASK = ThreadLocal.withInitial(Task::new);

    private final FileIO storage;

    public ReadAhead(FileIO storage) {
        this.storage = storage;
    }

    @Override
    public InputFile newInputFile(String path, long length) {
        InputFile stored = storage.newInputFile(path, length);
        if (length <= 0 || length > MAX_FILE_BYTES) {
            return stored;
        }
        if (TASK.get().hasBegun()) {
            TASK.remove();
        }
        return TASK.get().add(stored, (int) length);
    }

    @Override
    public InputFile newInputFile(String path) {
        return storage.newInputFile(path);
    }

    @Override
    public OutputFile newOutputFile(String path) {
        return storage.newOutputFile(path);
    }

    @Override
    public void deleteFile(String path) {
        storage.deleteFile(path);
    }

    @Override
    public Map<String, String> properties() {
        return storage.properties();
    }

    @Override
    public void close() {
        storage.close();
    }

    /** The small files that one thread has named before it opened any of them. */
    private static final class Task {
        private final List<SmallFile> files = new ArrayList<>();
        private final Map<String, SmallFile> byLocation = new HashMap<>();
        /** The least recently wanted comes first. */
        private final Map<SmallFile, CompletableFuture<InputFile>> fetches = new LinkedHashMap<>(FILES_KEPT, 1, true);

        private int started;

        synchronized boolean hasBegun() {
            return !fetches.isEmpty();
        }

        synchronized InputFile add(InputFile stored, int length) {
            return byLocation.computeIfAbsent(stored.location(), unused -> {
                SmallFile file = new SmallFile(this, files.size(), stored, length);
                files.add(file);
                return file;
            });
        }

        synchronized CompletableFuture<InputFile> open(SmallFile file) {
            int end = Math.min(files.size(), file.position + 1 + FILES_AHEAD);
            CompletableFuture<InputFile> wanted = fetch(file);
            for (started = Math.max(started, file.position + 1); started < end; started++) {
                var unused = fetch(files.get(started));
            }
            while (fetches.size() > FILES_KEPT) {
                fetches.remove(fetches.keySet().iterator().next());
            }
            return wanted;
        }

        private CompletableFuture<InputFile> fetch(SmallFile file) {
            return fetches.computeIfAbsent(
                    file,
                    unused ->
                            CompletableFuture.supplyAsync(file::fetch, FETCHERS).exceptionally(failure -> file.stored));
        }
    }

    private record SmallFile(Task task, int position, InputFile stored, int length) implements InputFile {
        InputFile fetch() {
            try (InputStream in = stored.newStream()) {
                byte[] bytes = in.readNBytes(length + 1);
                return bytes.length == length ? new InMemoryInputFile(location(), bytes) : stored;
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        @Override
        public SeekableInputStream newStream() {
            return task.open(this).join().newStream();
        }

        @Override
        public long getLength() {
            return stored.getLength();
        }

        @Override
        public String location() {
            return stored.location();
        }

        @Override
        public boolean exists() {
            return stored.exists();
        }
    }
}
