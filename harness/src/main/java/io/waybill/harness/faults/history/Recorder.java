package io.waybill.harness.faults.history;

import com.fasterxml.jackson.databind.JsonNode;
import io.waybill.harness.faults.history.Call.Body;
import io.waybill.harness.faults.history.Call.Kind;
import io.waybill.harness.faults.history.Call.Part;
import io.waybill.harness.faults.history.Call.Result;
import io.waybill.harness.http.Answer;
import io.waybill.harness.http.Message;
import io.waybill.protocol.Checks;
import io.waybill.protocol.Headers;
import io.waybill.protocol.Keys;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.iceberg.SnapshotSummary;
import org.jspecify.annotations.Nullable;

/** Reads requests and replies as the protocol defines them, and enters them in the history. */
public final class Recorder {
    /** Tables with this in their names declare their appends blind. */
    public static final String REBASED = "rebased";

    /** Table properties that start so hold a number that one writer at a time raises. */
    public static final String COUNTER = "counter-";

    private static final Pattern TABLE = Pattern.compile("/tables/([^/?]+)");

    private final History history;
    private final Map<String, Map<String, Long>> versionsByEtag = new ConcurrentHashMap<>();

    public Recorder(History history) {
        this.history = history;
    }

    /** Records a change or a load of a table. Other requests promise nothing that the checker tests. */
    public void record(URI node, Message message, long sent, long ended, Answer answer) {
        Matcher path = TABLE.matcher(message.path());
        String table = path.find() ? path.group(1) : "";
        if (message.isChange() || (message.method().equals("GET") && !table.isEmpty())) {
            Kind kind = message.isChange() ? Kind.CHANGE : Kind.LOAD;
            Result result = result(table, message, answer);
            history.calls()
                    .add(new Call(
                            node, kind, message.name(), age(message), parts(table, message), sent, ended, result));
        }
    }

    /** Records the catalog's account of a request's key as if it were one more reply to the request. */
    public void recordLookUp(URI node, Message about, long sent, long ended, Answer answer) {
        JsonNode body = answer.json();
        String outcome = body.path("outcome").asText();
        int status = switch (outcome) {
            case "committed" -> 200;
            case "refused" -> body.path("status").asInt();
            case "expired", "cannot-tell" -> 422;
            case "unseen" -> 404;
            default -> 0;
        };
        Result result = new Result(status, outcome, number(body.path("snapshot-id")), null, Map.of());
        history.calls().add(new Call(node, Kind.LOOK_UP, about.name(), 0, List.of(), sent, ended, result));
    }

    private static long age(Message message) {
        String text = message.key();
        UUID key = text == null ? null : Keys.parse(text);
        long millis = key == null ? 0 : System.currentTimeMillis() - Keys.mintedAtMillis(key);
        return Duration.ofMillis(millis).toHours();
    }

    private static List<Part> parts(String table, Message message) {
        JsonNode body = Answer.parse(message.body());
        List<Part> parts = new ArrayList<>();
        if (message.path().endsWith("/append")) {
            JsonNode file = body.has("data-files") ? body.at("/data-files/0/file-path") : body.at("/manifests/0");
            String partition = body.at("/data-files/0/partition")
                    .valueStream()
                    .map(JsonNode::asText)
                    .findFirst()
                    .orElse(null);
            parts.add(new Part(table, body.path("snapshot-id").asText(file.asText()), null, null, partition));
        }
        Iterable<JsonNode> changes = body.has("table-changes") ? body.get("table-changes") : List.of(body);
        for (JsonNode change : changes) {
            String name = change.at("/identifier/name").asText(table);
            String header = message.header(Headers.REBASE);
            // A commit that brings its checks may land on a newer head, whatever its header says.
            boolean strict =
                    !change.has(Checks.FIELD) && (header == null ? !name.contains(REBASED) : header.equals("false"));
            Long checkedFrom = change.has(Checks.FIELD)
                    ? number(change.path("requirements").findPath("snapshot-id"))
                    : null;
            for (JsonNode snapshot : change.findValues("snapshot")) {
                Long base = strict ? number(snapshot.path("parent-snapshot-id")) : null;
                parts.add(new Part(
                        name, snapshot.path("snapshot-id").asText(), base, checkedFrom, partitionOf(snapshot)));
            }
        }
        return parts;
    }

    /** A summary has a key such as {@code partitions.part=0} if its table asks for that. */
    private static @Nullable String partitionOf(JsonNode snapshot) {
        return snapshot.path("summary")
                .propertyStream()
                .map(Map.Entry::getKey)
                .filter(key -> key.startsWith(SnapshotSummary.CHANGED_PARTITION_PREFIX))
                .map(key -> key.substring(key.indexOf('=') + 1))
                .findFirst()
                .orElse(null);
    }

    private Result result(String table, Message message, Answer answer) {
        JsonNode body = answer.json();
        String header = answer.header(Headers.SNAPSHOT_ID);
        Long snapshotId = header == null ? number(body.path("snapshot-id")) : Long.valueOf(header);
        Map<String, Long> versions = table.isEmpty() ? Map.of() : observe(table, body);
        String etag = answer.header("etag");
        if (answer.status() == 304) {
            versions = versionsByEtag.getOrDefault(table + message.header("if-none-match"), Map.of());
        } else if (etag != null) {
            versionsByEtag.put(table + etag, versions);
        }
        String error = body.has("error")
                ? body.at("/error/type").asText() + ": "
                        + body.at("/error/message").asText()
                : "";
        String location = body.path("metadata-location").textValue();
        Body shown = location == null
                ? null
                : new Body(location, body.at("/metadata/table-uuid").asText(), answer.replayed());
        return new Result(answer.status(), error, snapshotId, shown, versions);
    }

    /** Notes the snapshots in a table's metadata or in a receipt, and returns the versions that it shows. */
    private Map<String, Long> observe(String table, JsonNode body) {
        JsonNode metadata = body.path("metadata");
        for (JsonNode snapshot : metadata.path("snapshots")) {
            history.sightings()
                    .add(new Sighting(
                            table,
                            snapshot.path("snapshot-id").asLong(),
                            snapshot.path("sequence-number").asLong(),
                            number(snapshot.path("parent-snapshot-id")),
                            snapshot.path("manifest-list").asText()));
        }
        boolean receipt = metadata.isMissingNode();
        Long head = number(receipt ? body.path("snapshot-id") : metadata.path("current-snapshot-id"));
        Long sequence = number(receipt ? body.path("sequence-number") : metadata.path("last-sequence-number"));
        if (sequence == null) {
            return Map.of();
        }
        if (head != null && head != -1) {
            history.sightings().add(new Sighting(table, head, sequence, null, null));
        }
        Map<String, Long> versions = new HashMap<>(Map.of(table, sequence));
        metadata.path("properties").forEachEntry((name, value) -> {
            if (name.startsWith(COUNTER)) {
                versions.put((table + "/" + name).intern(), value.asLong());
            }
        });
        return Map.copyOf(versions);
    }

    private static @Nullable Long number(JsonNode node) {
        return node.isNumber() ? node.asLong() : null;
    }
}
