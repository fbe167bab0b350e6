package io.waybill.catalog.simulation;

import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.iceberg.exceptions.NotFoundException;
import org.apache.iceberg.inmemory.InMemoryInputFile;
import org.apache.iceberg.io.DelegateFileIO;
import org.apache.iceberg.io.FileInfo;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.io.PositionOutputStream;
import org.apache.iceberg.io.SeekableInputStream;

/** One caller's access to the blob store. */
final class SimulatedStorage implements DelegateFileIO {
    private static final long serialVersionUID = 1;

    /** @param get returns null for a file that is not there */
    record Store(
            Function<String, byte[]> get,
            BiConsumer<String, byte[]> put,
            Consumer<String> delete,
            Function<String, List<FileInfo>> list) {}

    private final Store store;
    private final Runnable journey;

    /** @param journey runs on the way to the store and again on the way back, and may wait or throw */
    SimulatedStorage(Store store, Runnable journey) {
        this.store = store;
        this.journey = journey;
    }

    @Override
    public InputFile newInputFile(String location) {
        return new Blob(location);
    }

    @Override
    public OutputFile newOutputFile(String location) {
        return new Blob(location);
    }

    @Override
    public void deleteFile(String location) {
        change(() -> store.delete.accept(location));
    }

    /** It can fail after any of the files. */
    @Override
    public void deleteFiles(Iterable<String> locations) {
        locations.forEach(this::deleteFile);
    }

    @Override
    public Map<String, String> properties() {
        return Map.of();
    }

    @Override
    public Iterable<FileInfo> listPrefix(String prefix) {
        return call(() -> store.list.apply(prefix));
    }

    @Override
    public void deletePrefix(String prefix) {
        listPrefix(prefix).forEach(file -> deleteFile(file.location()));
    }

    private void change(Runnable effect) {
        journey.run();
        effect.run();
        journey.run();
    }

    private <T> T call(Supplier<T> effect) {
        journey.run();
        T result = effect.get();
        journey.run();
        return result;
    }

    private final class Blob implements InputFile, OutputFile {
        private final String location;

        Blob(String location) {
            this.location = location;
        }

        @Override
        public String location() {
            return location;
        }

        @Override
        public boolean exists() {
            return call(() -> store.get.apply(location)) != null;
        }

        @Override
        public long getLength() {
            return fetch().length;
        }

        @Override
        public SeekableInputStream newStream() {
            return new InMemoryInputFile(location, fetch()).newStream();
        }

        @Override
        public InputFile toInputFile() {
            return this;
        }

        @Override
        public PositionOutputStream create() {
            return createOrOverwrite();
        }

        @Override
        public PositionOutputStream createOrOverwrite() {
            ByteArrayOutputStream bytes = new ByteArrayOutputStream();
            return new PositionOutputStream() {
                @Override
                public long getPos() {
                    return bytes.size();
                }

                @Override
                public void write(int value) {
                    bytes.write(value);
                }

                @Override
                public void write(byte[] values, int offset, int length) {
                    bytes.write(values, offset, length);
                }

                @Override
                public void close() {
                    change(() -> store.put.accept(location, bytes.toByteArray()));
                }
            };
        }

        private byte[] fetch() {
            byte[] bytes = call(() -> store.get.apply(location));
            if (bytes == null) {
                throw new NotFoundException("No such file: %s", location);
            }
            return bytes;
        }
    }
}
