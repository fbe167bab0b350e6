package io.waybill.server.security;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.util.JsonRecyclerPools;
import io.waybill.protocol.ClientSettings;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;

/** Reads the names in a request's body. Its sender may have no grant, so the rest is skipped and names are bounded. */
public final class NamedScopes {
    private static final int MAX_TABLES = 1000;
    private static final JsonFactory JSON = JsonFactory.builder()
            .recyclerPool(JsonRecyclerPools.sharedConcurrentDequePool())
            .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
            .streamReadConstraints(
                    StreamReadConstraints.builder().maxStringLength(1 << 16).build())
            .build();

    private interface Reader {
        void read(JsonParser in) throws IOException;
    }

    private NamedScopes() {}

    /** The table or view that the field {@code name} gives. */
    static Scope tableIn(List<String> namespace, byte[] body) throws IOException {
        List<String> names = new ArrayList<>();
        read(body, "name", in -> names.add(name(in)));
        return new Scope(namespace, names.getFirst());
    }

    static Scope namespace(byte[] body) throws IOException {
        List<String> levels = new ArrayList<>();
        read(body, "namespace", in -> levels(in, levels));
        return new Scope(levels, "");
    }

    /** The table or view that a field identifies. */
    static Scope identifier(String field, byte[] body) throws IOException {
        List<Scope> scopes = new ArrayList<>();
        read(body, field, in -> scopes.add(identifier(in)));
        return scopes.getFirst();
    }

    /** The tables that are to be loaded together. A reader's body is short, which bounds them. */
    static List<Scope> identifiers(byte[] body) throws IOException {
        List<Scope> scopes = new ArrayList<>();
        read(body, "identifiers", list -> each(list, in -> scopes.add(identifier(in))));
        return scopes;
    }

    static List<Scope> tablesOfTransaction(byte[] body) throws IOException {
        List<Scope> scopes = new ArrayList<>();
        read(
                body,
                "table-changes",
                changes -> each(changes, change -> {
                    checkArgument(scopes.size() < MAX_TABLES, "A transaction changes 1 to %s tables", MAX_TABLES);
                    fields(change, "identifier", Map.of("identifier", in -> scopes.add(identifier(in))));
                }));
        return scopes;
    }

    /** The tables of a transaction, or none if its body is malformed. */
    public static List<TableIdentifier> tablesChangedBy(byte[] body) {
        try {
            return tablesOfTransaction(body).stream()
                    .map(it -> TableIdentifier.of(Namespace.of(it.namespace().toArray(String[]::new)), it.table()))
                    .toList();
        } catch (IOException | IllegalArgumentException _) {
            return List.of();
        }
    }

    /** Whether any field, at any depth, is named as one of the {@link ClientSettings}. A malformed body may have one. */
    static boolean hasClientSetting(byte[] body) {
        try (JsonParser in = JSON.createParser(body)) {
            for (JsonToken token; (token = in.nextToken()) != null; ) {
                if (token == JsonToken.FIELD_NAME && ClientSettings.include(in.currentName())) {
                    return true;
                }
            }
            return false;
        } catch (IOException _) {
            return true;
        }
    }

    private static Scope identifier(JsonParser object) throws IOException {
        List<String> levels = new ArrayList<>();
        List<String> names = new ArrayList<>();
        fields(object, "name", Map.of("namespace", in -> levels(in, levels), "name", in -> names.add(name(in))));
        return new Scope(levels, names.getFirst());
    }

    private static void levels(JsonParser array, List<String> levels) throws IOException {
        each(array, in -> {
            levels.add(name(in));
            Scope.requireDepth(levels.size());
        });
    }

    private static String name(JsonParser in) throws IOException {
        checkArgument(in.hasToken(JsonToken.VALUE_STRING), "A name must be a string");
        return Scope.requireName(in.getText());
    }

    private static void read(byte[] body, String field, Reader reader) throws IOException {
        try (JsonParser in = JSON.createParser(body)) {
            in.nextToken();
            fields(in, field, Map.of(field, reader));
        }
    }

    /** A field that came twice is refused, since the catalog might take the other one. */
    private static void fields(JsonParser in, String required, Map<String, Reader> readers) throws IOException {
        checkArgument(in.isExpectedStartObjectToken(), "Expected an object with '%s'", required);
        List<String> seen = new ArrayList<>();
        for (String field; (field = in.nextFieldName()) != null; ) {
            in.nextToken();
            Reader reader = readers.get(field);
            if (reader == null) {
                in.skipChildren();
            } else {
                checkArgument(!seen.contains(field), "Duplicate field '%s'", field);
                seen.add(field);
                reader.read(in);
            }
        }
        checkArgument(seen.contains(required), "The field '%s' is missing", required);
    }

    private static void each(JsonParser in, Reader element) throws IOException {
        checkArgument(in.isExpectedStartArrayToken(), "Expected a list");
        while (in.nextToken() != JsonToken.END_ARRAY) {
            element.read(in);
        }
    }
}
