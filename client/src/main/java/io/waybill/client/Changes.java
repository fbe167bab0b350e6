package io.waybill.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.waybill.client.transport.Answer;
import java.io.IOException;
import java.io.InputStream;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An answer of the {@code changes} endpoint. Its lists come last, and are not even inflated until they are asked for. */
final class Changes {
    private static final ObjectMapper JSON = new ObjectMapper();

    /** The table's metadata without its schemas and lists. */
    final ObjectNode head = JSON.createObjectNode();

    /** By id. */
    final Map<Integer, String> schemas = new TreeMap<>();

    private final ObjectNode envelope = JSON.createObjectNode();
    private final Answer answer;
    private final boolean listsSnapshots;

    Changes(Answer answer) {
        this.answer = answer;
        try (JsonParser json = JSON.createParser(answer.content())) {
            readUpToLists(json, envelope, head, schemas);
            listsSnapshots = json.nextToken() != JsonToken.END_ARRAY;
        } catch (IOException e) {
            throw unreadable(e);
        }
    }

    /** One that came inside an append's receipt. */
    static Changes of(JsonNode json) {
        return new Changes(new Answer(200, Map.of(), json.toString().getBytes(UTF_8)));
    }

    /** The schemas and these lists of a metadata file. */
    static Changes ofFile(String metadata, Set<String> lists) {
        try {
            JsonNode file = JSON.readTree(metadata);
            ObjectNode json = JSON.createObjectNode();
            ObjectNode ordered = json.putObject("metadata");
            Stream.concat(Stream.of(Schemas.FIELD, History.SNAPSHOTS), lists.stream())
                    .forEach(list -> ordered.set(list, file.has(list) ? file.get(list) : JSON.createArrayNode()));
            return of(json);
        } catch (IOException e) {
            throw unreadable(e);
        }
    }

    String token() {
        return envelope.required("token").asText();
    }

    @Nullable
    String file() {
        return envelope.path("metadata-location").textValue();
    }

    /** Whether stock clients and metadata files get only the table's newest snapshots. */
    boolean hasWindow() {
        return envelope.has("window");
    }

    @Nullable
    String windowFile() {
        return envelope.path("window-location").textValue();
    }

    /** How many snapshots a table with a window has ever lost. */
    long expired() {
        return envelope.path("expired").asLong();
    }

    /** Whether only the catalog may delete the table's files. */
    boolean forbidsDeletion() {
        return envelope.path("config").path(Wiring.DELETE_ENABLED).asText().equals("false");
    }

    boolean isFull() {
        return envelope.required("full").asBoolean();
    }

    /** Whether the lists, and perhaps the earlier schemas, were left out for their length. */
    boolean isDeferred() {
        return envelope.path("deferred").asBoolean();
    }

    /** The snapshots that refs point to. Only a full answer repeats them. */
    List<History.Entry> named() {
        List<History.Entry> named = new ArrayList<>();
        envelope.path("named")
                .forEach(json ->
                        named.add(new History.Entry(json.path("snapshot-id").asLong(), json.toString())));
        return named;
    }

    /** The snapshots in a deferred answer's own list. */
    List<History.Entry> recent() {
        return listsSnapshots ? lists().getOrDefault(History.SNAPSHOTS, List.of()) : List.of();
    }

    /** How long a list is in this version. */
    int size(String list) {
        return envelope.required("sizes").path(list).asInt();
    }

    Map<String, Integer> sizes() {
        Map<String, Integer> sizes = new HashMap<>();
        envelope.required("sizes").fieldNames().forEachRemaining(list -> sizes.put(list, size(list)));
        return sizes;
    }

    /** Each list's entries, cut out of the text. */
    Map<String, List<History.Entry>> lists() {
        Map<String, List<History.Entry>> lists = new HashMap<>();
        try (InputStream content = answer.content()) {
            byte[] text = content.readAllBytes();
            JsonParser json = JSON.createParser(text);
            readUpToLists(json, JSON.createObjectNode(), JSON.createObjectNode(), null);
            do {
                List<History.Entry> entries = new ArrayList<>();
                lists.put(json.currentName(), entries);
                while (json.nextToken() == JsonToken.START_OBJECT) {
                    entries.add(cut(json, text));
                }
            } while (json.nextFieldName() != null && json.nextToken() == JsonToken.START_ARRAY);
        } catch (IOException e) {
            throw unreadable(e);
        }
        return lists;
    }

    /** @param schemas null to skip them */
    private static void readUpToLists(
            JsonParser json, ObjectNode envelope, ObjectNode head, @Nullable Map<Integer, String> schemas)
            throws IOException {
        json.nextToken();
        while (!nextField(json).equals("metadata")) {
            envelope.set(json.currentName(), json.readValueAsTree());
        }
        for (String name = nextField(json); !name.equals(History.SNAPSHOTS); name = nextField(json)) {
            if (!name.equals(Schemas.FIELD)) {
                head.set(name, json.readValueAsTree());
            } else if (schemas == null) {
                json.skipChildren();
            } else {
                while (json.nextToken() == JsonToken.START_OBJECT) {
                    copySchema(json, schemas);
                }
            }
        }
    }

    /** Moves to a field's value, and returns its name. */
    private static String nextField(JsonParser json) throws IOException {
        String name = json.nextFieldName();
        if (name == null) {
            throw new IOException("It ends before its lists");
        }
        json.nextToken();
        return name;
    }

    private static void copySchema(JsonParser json, Map<Integer, String> schemas) throws IOException {
        StringWriter text = new StringWriter();
        int id = 0;
        try (JsonGenerator copy = JSON.createGenerator(text)) {
            copy.writeStartObject();
            for (String name = json.nextFieldName(); name != null; name = json.nextFieldName()) {
                json.nextToken();
                id = name.equals("schema-id") ? json.getIntValue() : id;
                copy.writeFieldName(name);
                copy.copyCurrentStructure(json);
            }
            copy.writeEndObject();
        }
        // Every version of a table repeats its schemas.
        schemas.put(id, text.toString().intern());
    }

    static History.Entry cut(JsonParser json, byte[] text) throws IOException {
        int start = (int) json.currentTokenLocation().getByteOffset();
        long snapshotId = 0;
        for (String name = json.nextFieldName(); name != null; name = json.nextFieldName()) {
            json.nextToken();
            snapshotId = name.equals("snapshot-id") ? json.getLongValue() : snapshotId;
            json.skipChildren();
        }
        int end = (int) json.currentLocation().getByteOffset();
        return new History.Entry(snapshotId, new String(text, start, end - start, UTF_8));
    }

    private static UncheckedIOException unreadable(IOException cause) {
        return new UncheckedIOException("Cannot read a table's changes", cause);
    }
}
