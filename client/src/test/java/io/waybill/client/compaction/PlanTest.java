package io.waybill.client.compaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.waybill.client.Intercepted;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.iceberg.BaseFileScanTask;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.PartitionSpec;
import org.junit.jupiter.api.Test;

class PlanTest {
    private static final PartitionSpec SPEC = PartitionSpec.unpartitioned();
    private static final long MB = 1 << 20;
    private static final long TARGET = 512 * MB;

    @Test
    void aPartitionThatIsCompactedAllDayHasEachByteCopiedOnlyAFewTimes() {
        List<FileScanTask> files = new ArrayList<>();
        long copied = 0;
        for (int minute = 0; minute < 1440; minute++) {
            Stream.generate(() -> file(MB / 32)).limit(100).forEach(files::add);
            copied += compact(files);
            assertThat(files).hasSizeLessThan(30);
        }
        assertThat((double) copied / Plan.bytesOf(files)).isLessThan(10);
    }

    @Test
    void filesOfAnySizesComeToRestInGroupsThatFitTheTarget() {
        for (int seed = 0; seed < 100; seed++) {
            Random random = new Random(seed);
            List<FileScanTask> files = new ArrayList<>();
            random.longs(1000, 1, 2L << random.nextInt(30)).forEach(size -> files.add(file(size)));

            assertThat(compact(files)).as("seed %d", seed).isLessThan(4 * Plan.bytesOf(files));
            assertThat(files)
                    .as("seed %d", seed)
                    .filteredOn(it -> it.length() < TARGET / 2)
                    .hasSizeLessThan(100);
        }
    }

    @Test
    void aWholeFileIsCopiedForManyDeletesButNotForAFew() {
        DeleteFile[] deletes =
                Stream.generate(PlanTest::equalityDeletes).limit(6).toArray(DeleteFile[]::new);
        FileScanTask burdened = file(TARGET, deletes[0], deletes[1], deletes[2], deletes[3], deletes[4]);

        Plan plan = plan(List.of(file(TARGET, deletes[0]), burdened), List.of(deletes));

        assertThat(plan).isEqualTo(new Plan(List.of(List.of(burdened)), List.of(deletes[5]), 0, 5));
    }

    @Test
    void theNewestFilesShareOneGroupWhateverTheirSizes() {
        List<FileScanTask> files = aThousandNumberedFiles();

        assertThat(plan(files, List.of()).groups()).anyMatch(group -> group.containsAll(files.subList(900, 1000)));
    }

    @Test
    void filesThatHaveNotSettledJoinNoGroupButStillCountAsWork() {
        List<FileScanTask> files = aThousandNumberedFiles();

        Plan plan = Plan.of(
                files,
                List.of(),
                Map.of(SPEC.specId(), SPEC),
                new Plan.Rules(
                        TARGET, 1000, Long.MAX_VALUE, task -> Plan.sequenceOf(task.file()) <= 899, task -> false));

        assertThat(plan).isEqualTo(new Plan(List.of(files.subList(0, 900)), List.of(), 999, 0));
    }

    private static List<FileScanTask> aThousandNumberedFiles() {
        Random random = new Random(1);
        List<FileScanTask> files = new ArrayList<>();
        for (long i = 0; i < 1000; i++) {
            Long sequenceNumber = i;
            DataFile numbered = Intercepted.of(
                    DataFile.class,
                    file(1 + random.nextInt(1000)).file(),
                    (method, arguments, proceed) ->
                            method.equals("dataSequenceNumber") ? sequenceNumber : proceed.get());
            files.add(new BaseFileScanTask(numbered, null, null, null, null));
        }
        return files;
    }

    @Test
    void aTableWithNothingButDeleteFilesIsLeftAsItIs() {
        assertThat(plan(
                                List.of(),
                                Stream.generate(PlanTest::equalityDeletes)
                                        .limit(100)
                                        .toList())
                        .isWorthwhile())
                .isFalse();
    }

    /** Carries out plans until none is worthwhile, and returns the bytes that they copied. */
    private static long compact(List<FileScanTask> files) {
        long copied = 0;
        for (Plan plan = plan(files, List.of()); plan.isWorthwhile(); plan = plan(files, List.of())) {
            assertThat(plan.groups()).isNotEmpty().allMatch(group -> group.size() > 1 && Plan.bytesOf(group) <= TARGET);
            for (List<FileScanTask> group : plan.groups()) {
                files.removeAll(group);
                files.add(file(Plan.bytesOf(group)));
                copied += Plan.bytesOf(group);
            }
        }
        return copied;
    }

    private static Plan plan(List<FileScanTask> files, List<DeleteFile> deletes) {
        return Plan.of(
                files,
                deletes,
                Map.of(SPEC.specId(), SPEC),
                new Plan.Rules(TARGET, 200, Long.MAX_VALUE, task -> true, task -> false));
    }

    private static FileScanTask file(long bytes, DeleteFile... deletes) {
        var file = DataFiles.builder(SPEC)
                .withPath(UUID.randomUUID() + ".parquet")
                .withFileSizeInBytes(bytes)
                .withRecordCount(100);
        return new BaseFileScanTask(file.build(), deletes, null, null, null);
    }

    private static DeleteFile equalityDeletes() {
        return FileMetadata.deleteFileBuilder(SPEC)
                .ofEqualityDeletes(1)
                .withPath(UUID.randomUUID() + ".parquet")
                .withFileSizeInBytes(1)
                .withRecordCount(1)
                .build();
    }
}
