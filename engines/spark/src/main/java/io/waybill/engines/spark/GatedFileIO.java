package io.waybill.engines.spark;

import java.io.IOException;
import java.io.UncheckedIOException;
import org.apache.iceberg.aws.s3.S3FileIO;
import org.apache.iceberg.io.OutputFile;

/**
 * Holds a job in mid-work for a test. Before the data file whose number is the system property {@code gate}, it prints
 * {@code At the gate} and waits for a byte of standard input.
 */
public final class GatedFileIO extends S3FileIO {
    private static int dataFiles;

    @Override
    public OutputFile newOutputFile(String path) {
        if (path.endsWith(".parquet")) {
            pass();
        }
        return super.newOutputFile(path);
    }

    private static synchronized void pass() {
        if (++dataFiles != Integer.getInteger("gate", 0)) {
            return;
        }
        System.out.println("At the gate");
        try {
            if (System.in.read() < 0) {
                Runtime.getRuntime().halt(1); // The test has ended.
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
