package io.waybill.client.compaction;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.iceberg.BaseFileScanTask;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;

class CandidatesTest {
    private static final PartitionSpec SPEC = PartitionSpec.builderFor(
                    new Schema(Types.NestedField.required(1, "part", Types.IntegerType.get())))
            .identity("part")
            .build();
    private static final Plan.Rules RULES = new Plan.Rules(1000, 100, Long.MAX_VALUE, task -> true, task -> false);

    @Test
    void pastItsLimitItKeepsWholePartitionsAndInTimeEachOfThem() {
        Set<Integer> seen = new HashSet<>();
        for (int look = 0; look < 200; look++) {
            List<FileScanTask> leftOut = new ArrayList<>();
            Candidates candidates = new Candidates(RULES, 35, leftOut::add);
            IntStream.range(0, 100).forEach(i -> candidates.offer(file(i % 10, 1)));

            Map<Integer, Long> kept = candidates.files().stream()
                    .collect(groupingBy(task -> task.partition().get(0, Integer.class), counting()));
            assertThat(kept.values()).filteredOn(count -> count == 10).hasSize(3);
            assertThat(candidates.files()).hasSizeLessThanOrEqualTo(35).hasSize(100 - leftOut.size());
            assertThat(candidates.areAll()).isFalse();
            seen.addAll(kept.keySet());
        }
        assertThat(seen).hasSize(10);
    }

    @Test
    void filesOfAGoodSizeTakeNoRoom() {
        Candidates candidates = new Candidates(RULES, 1, task -> {});
        IntStream.range(0, 100).forEach(i -> candidates.offer(file(i, 900 - i)));

        assertThat(candidates.areAll()).isTrue();
        assertThat(candidates.files()).extracting(FileScanTask::length).containsExactly(801L);
    }

    private static FileScanTask file(int partition, long bytes) {
        var file = DataFiles.builder(SPEC)
                .withPath("f.parquet")
                .withPartitionPath("part=" + partition)
                .withFileSizeInBytes(bytes)
                .withRecordCount(1);
        return new BaseFileScanTask(file.build(), null, null, null, null);
    }
}
