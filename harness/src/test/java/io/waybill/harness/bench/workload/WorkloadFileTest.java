package io.waybill.harness.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import io.waybill.cli.Failure;
import io.waybill.harness.bench.Workloads;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WorkloadFileTest {
    private static final Path OURS = Path.of("../workloads");

    @TempDir
    Path folder;

    @Test
    void readsEveryWorkloadInTheProject() throws IOException {
        assertThat(MoreFiles.listFiles(OURS))
                .isNotEmpty()
                .allSatisfy(
                        file -> assertThat(WorkloadFile.read(file, 1).groups()).isNotEmpty());
    }

    @Test
    void scalesTablesWorkersAndRatesAndKeysOnlyDownwards() {
        Workload tenth = WorkloadFile.read(OURS.resolve("peak.json"), 0.1);
        Workload tenfold = WorkloadFile.read(OURS.resolve("peak.json"), 10);

        assertThat(tenth.tableCount()).isEqualTo(3_000);
        assertThat(tenth.peakRate()).isEqualTo(800);
        assertThat(tenth.existingKeys()).isEqualTo(35_000_000);
        assertThat(tenfold.workerCount()).isEqualTo(12_000);
        assertThat(tenfold.existingKeys()).isEqualTo(350_000_000);
    }

    @Test
    void readsAFileSavedOnWindows() throws IOException {
        Path saved =
                Files.writeString(folder.resolve("saved.json"), "\uFEFF" + Workloads.SMALL.replace("\n", "  \r\n"));

        assertThat(WorkloadFile.read(saved, 1)).isEqualTo(WorkloadFile.read(Workloads.with(folder), 1));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            /speed               | 1                 | speed is not a known field
            /seed                | "7"               | seed must be a whole number
            /warmup_s            | 6                 | warmup_s must be less than duration_s
            /blob_latency_ms     | [25, 10]          | blob_latency_ms[1] must be a number from 25
            /tables/few          | {"count": 1}      | tables.few.columns is missing
            /tables/few/count    | 1.5               | tables.few.count must be a whole number
            /tables/few/format   | 1                 | tables.few.format must be a whole number from 2 to 3
            /groups/0/statistics | "yes"             | groups[0].statistics must be true or false
            /groups/1/tables     | ["many"]          | groups[1].tables[0] must be one of few
            /groups/0/rate       | [[1, 5]]          | groups[0].rate[0][0] must be 0 in the first phase
            /groups/0/rate       | [[0, 5], [0, 6]]  | must be later than the phase before
            /groups/0/mix        | {"merge": 1}      | each key of groups[0].mix must be one of append
            /groups/0/mix        | {"append": 0}     | at least one weight above 0
            /groups/0/retry      | "Fixed"           | groups[0].retry must be one of none
            /groups/0/drop_p     | null              | groups[0].drop_p must be a number from 0 to 1
            /faults              | [{"at_s": 1, "for_s": 2, "action": "kill", "target": "leader"}, {"at_s": 2, "for_s": 1, "action": "wipe", "target": "follower"}] | faults[1].at_s must be no earlier than 3
            /faults              | [{"at_s": 1, "for_s": 2, "action": "remove", "target": "leader"}] | faults[0].target must be non_voter
            """)
    void namesThePlaceAndTheRule(String pointer, String value, String message) throws IOException {
        Path file = Workloads.with(folder, pointer, value);

        assertThatThrownBy(() -> WorkloadFile.read(file, 1))
                .isInstanceOf(Failure.class)
                .hasMessageContaining(message);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ''                      | must be an object, but is empty
            {"seed": 1, "seed": 2}  | Duplicate field 'seed'
            {"seed": 1,}            | not valid JSON at line 1
            {} {}                   | not valid JSON
            """)
    void refusesWhatIsNotOneJsonObject(String text, String message) throws IOException {
        Path file = Files.writeString(folder.resolve("bad.json"), text);

        assertThatThrownBy(() -> WorkloadFile.read(file, 1))
                .isInstanceOf(Failure.class)
                .hasMessageContaining(message);
    }
}
