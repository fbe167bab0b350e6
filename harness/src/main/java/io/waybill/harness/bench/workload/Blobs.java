package io.waybill.harness.bench.workload;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import org.apache.iceberg.io.FileIO;

/** Whole files in and out of storage. */
public final class Blobs {
    private Blobs() {}

    public static byte[] read(FileIO io, String path) {
        try (InputStream in = io.newInputFile(path).newStream()) {
            return in.readAllBytes();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public static void write(FileIO io, String path, byte[] bytes) {
        try (OutputStream out = io.newOutputFile(path).createOrOverwrite()) {
            out.write(bytes);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
