package io.waybill.engines;

import com.google.common.util.concurrent.RateLimiter;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.function.IntPredicate;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.Table;

/** Twenty appends a second of real rows, which engines can then count. */
final class CopiedAppends {
    private CopiedAppends() {}

    /** Appends copies of a file, and returns how many. */
    static int keepAppending(Table table, DataFile template, IntPredicate wantsMore) {
        RateLimiter pace = RateLimiter.create(20);
        try (InputStream in = table.io().newInputFile(template.location()).newStream()) {
            byte[] content = in.readAllBytes();
            int count = 0;
            for (; wantsMore.test(count); count++) {
                pace.acquire();
                String location = table.locationProvider().newDataLocation(count + ".parquet");
                try (OutputStream out = table.io().newOutputFile(location).createOrOverwrite()) {
                    out.write(content);
                }
                table.newAppend()
                        .appendFile(DataFiles.builder(table.spec())
                                .copy(template)
                                .withFirstRowId(null)
                                .withPath(location)
                                .build())
                        .commit();
            }
            return count;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
