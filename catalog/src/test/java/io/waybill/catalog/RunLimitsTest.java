package io.waybill.catalog;

import static io.waybill.catalog.TestCatalog.text;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.waybill.tables.manifest.ManifestListWriter;
import io.waybill.tables.state.SnapshotInfo;
import java.util.List;
import java.util.function.LongUnaryOperator;
import org.apache.iceberg.SnapshotParser;
import org.junit.jupiter.api.Test;

/** One commit is refused whole if judging its runs would cost far more than its size. */
class RunLimitsTest extends OnOneTable {
    @Test
    void aChainHasAThousandRunsAtMost() {
        assertTooLarge(chain(1001, step -> step, 1), "at most 1000 runs");
        assertLands(chain(1000, step -> step, 1));
    }

    @Test
    void aRunsSnapshotsCountOnceForEachBranchThatGetsThem() {
        assertTooLarge(chain(200, _ -> 1, 501), "too many branches");
        assertLands(chain(200, _ -> 1, 495));
    }

    private void assertTooLarge(ObjectNode request, String reason) {
        Reply reply = call(Operation.COMMIT_TABLE, request);
        assertThat(text(reply)).contains(reason);
        assertThat(reply.status()).isEqualTo(413);
        assertThat(catalog.load(NAME.name()).snapshots()).isEmpty();
    }

    private void assertLands(ObjectNode request) {
        assertThat(TestCatalog.metadata(call(Operation.COMMIT_TABLE, request)).snapshots())
                .hasSameSizeAs(request.findValues("snapshot"));
    }

    /** Empty appends, with branches that all end in the last. Iceberg's library takes seconds to build so many. */
    private ObjectNode chain(int snapshots, LongUnaryOperator runOfStep, int branches) {
        ObjectNode request = Prepared.append(table).request();
        ObjectNode model = snapshotIn(request);
        request.putArray("requirements");
        ArrayNode updates = request.putArray("updates");
        for (long step = 1; step <= snapshots; step++) {
            String list = table.location() + "/metadata/snap-" + step + ".avro";
            ObjectNode snapshot = model.deepCopy();
            snapshot.put("snapshot-id", step).put("sequence-number", step).put("manifest-list", list);
            if (step > 1) {
                snapshot.put("parent-snapshot-id", step - 1);
            }
            snapshot.withObject("summary")
                    .put("waybill.writer", "nightly")
                    .put("waybill.writer-sequence", "" + runOfStep.applyAsLong(step));
            SnapshotInfo info = SnapshotInfo.of(SnapshotParser.fromJson(snapshot.toString()));
            catalog.io.addFile(list, ManifestListWriter.write(2, info, List.of()));
            updates.addObject().put("action", "add-snapshot").set("snapshot", snapshot);
        }
        for (int i = 0; i < branches; i++) {
            updates.addObject()
                    .put("action", "set-snapshot-ref")
                    .put("ref-name", "b" + i)
                    .put("type", "branch")
                    .put("snapshot-id", snapshots);
        }
        return request;
    }
}
