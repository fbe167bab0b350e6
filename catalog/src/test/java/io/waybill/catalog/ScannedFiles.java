package io.waybill.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.util.concurrent.MoreExecutors;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.stream.Collectors;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.Table;
import org.apache.iceberg.io.CloseableIterable;

/** What Iceberg's library would read of a branch. Two tables that agree in this have the same rows. */
final class ScannedFiles {
    static final ExecutorService SAME_THREAD = MoreExecutors.newDirectExecutorService();

    record Live(long dataSequence, long fileSequence, Set<String> deletes) {}

    private ScannedFiles() {}

    static Map<String, Live> describe(Map<String, FileScanTask> tasks) {
        Map<String, Live> live = new TreeMap<>();
        tasks.forEach((path, task) -> live.put(
                path,
                new Live(
                        task.file().dataSequenceNumber(),
                        task.file().fileSequenceNumber(),
                        task.deletes().stream().map(DeleteFile::location).collect(Collectors.toSet()))));
        return live;
    }

    /** In order of arrival, so that a seed picks the same files on every run. */
    static Map<String, FileScanTask> tasks(Table table, String branch) {
        try (CloseableIterable<FileScanTask> tasks =
                table.newScan().useRef(branch).planWith(SAME_THREAD).planFiles()) {
            Map<String, FileScanTask> byPath = new LinkedHashMap<>();
            Lists.newArrayList(tasks).stream()
                    .sorted(Comparator.comparing(task -> task.file().fileSequenceNumber()))
                    .forEach(task ->
                            assertThat(byPath.put(task.file().location(), task)).isNull());
            return byPath;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
