package io.waybill.engines;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.apache.iceberg.expressions.Expressions;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A table gains a partition field, and its sink runs on with the first spec. */
class CompactionAcrossSpecsTest extends CompactionScenario {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void upsertsReachTheirRowsDuringTheJobAndAfterIt(boolean sorted) throws Exception {
        ModelledTable scans = create("scans", 2, Map.of());
        scans.append(120);
        scans.table.updateSpec().addField(Expressions.bucket("id", 2)).commit();
        if (sorted) {
            scans.table.updateSpec().removeField("part").commit();
            scans.table.replaceSortOrder().asc("id").commit();
        }

        try (SubmittedCompaction job = submit(1)) {
            job.awaitGate();
            scans.upsert(1);
            job.release();
            assertThat(job.awaitExit(0)).contains("120 data files into 2", " 0 conflicts");
        }
        scans.upsert(2);

        scans.assertRowsMatchTheModel();
    }
}
