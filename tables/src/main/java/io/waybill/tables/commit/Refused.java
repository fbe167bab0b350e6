package io.waybill.tables.commit;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.primitives.Bytes;
import io.waybill.tables.Receipt;
import io.waybill.tables.Refusal;
import io.waybill.tables.commit.append.Append;
import io.waybill.tables.commit.delta.SentSnapshot;
import io.waybill.tables.files.Uploads;
import io.waybill.tables.state.Draft;
import io.waybill.tables.state.SnapshotInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A request that was refused before its table was looked at, for its key or its form. Its sender may delete its files
 * all the same, so this shows the guards whichever files can be made out in it.
 */
public final class Refused implements Change {
    private static final List<String> FILE_FIELDS =
            List.of("file-path", "manifests", "manifest-list", "statistics-path");

    private final JsonNode json;
    private final Refusal refusal;
    private final List<Addition> additions = new ArrayList<>();

    /** @param json all that the request says of one table, in any shape */
    public Refused(JsonNode json, Refusal refusal, Snapshots snapshots) {
        this.json = json;
        this.refusal = refusal;
        for (JsonNode snapshot : json.findParents("manifest-list")) {
            long id = snapshot.path("snapshot-id").asLong(Receipt.NO_SNAPSHOT);
            String list = snapshot.path("manifest-list").asText();
            SnapshotInfo info = new SnapshotInfo(id, null, 0, 0, Map.of(), list, null, null, null, null);
            additions.add(new SentSnapshot(info, snapshots).additionTo(null));
        }
        List<String> manifests = json.findValues("manifests").stream()
                .flatMap(JsonNode::valueStream)
                .map(JsonNode::asText)
                .distinct()
                .toList();
        List<String> paths = json.findValuesAsText("file-path");
        additions.add(new Addition(
                null,
                Receipt.NO_SNAPSHOT,
                null,
                null,
                Map.of(),
                new Once<>(() -> Append.filesOf(paths.stream(), manifests, snapshots.manifests()))));
    }

    public static boolean namesFiles(JsonNode json) {
        return FILE_FIELDS.stream().anyMatch(field -> json.findValue(field) != null);
    }

    /** The same for a body that is not JSON. */
    public static boolean namesFiles(byte[] text) {
        return FILE_FIELDS.stream().anyMatch(field -> Bytes.indexOf(text, ('"' + field + '"').getBytes(UTF_8)) >= 0);
    }

    public Refusal refusal() {
        return refusal;
    }

    @Override
    public List<Addition> additions() {
        return additions;
    }

    @Override
    public List<String> statisticsFiles() {
        return json.findValuesAsText("statistics-path");
    }

    @Override
    public @Nullable String tableUuid() {
        return json.findValuesAsText("uuid").stream().findFirst().orElse(null);
    }

    @Override
    public void applyTo(Draft draft, Uploads uploads) {
        throw refusal;
    }
}
