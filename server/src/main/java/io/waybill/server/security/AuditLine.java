package io.waybill.server.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.hash.Hashing;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One JSON object of the audit log, written as its fields are added. Every text is bounded, so that a caller can neither
 * hide a line behind padding nor push older lines out with long ones.
 */
final class AuditLine {
    private static final int MAX_TEXT = 200;

    /** It lacks the closing brace. */
    private final StringBuilder json = new StringBuilder(384);

    AuditLine() {
        json.append('{');
    }

    private AuditLine(AuditLine start) {
        json.append(start.json);
    }

    AuditLine copy() {
        return new AuditLine(this);
    }

    AuditLine put(String field, @Nullable String text) {
        name(field);
        if (text == null) {
            json.append("null");
        } else {
            quote(bounded(text));
        }
        return this;
    }

    /** Leaves the field out if it has no text. */
    AuditLine putAny(String field, @Nullable String text) {
        return text == null || text.isEmpty() ? this : put(field, text);
    }

    AuditLine put(String field, int number) {
        name(field).append(number);
        return this;
    }

    AuditLine put(String field, boolean flag) {
        name(field).append(flag);
        return this;
    }

    AuditLine putObject(String field, AuditLine object) {
        name(field).append(object.json).append('}');
        return this;
    }

    /** Adds the texts that an object has under some names. */
    AuditLine putTexts(JsonNode object, List<String> fields) {
        fields.stream()
                .filter(field -> object.path(field).isTextual())
                .forEach(field -> put(field, object.get(field).asText()));
        return this;
    }

    AuditLine putScopes(String field, List<Scope> scopes) {
        name(field).append('[');
        for (Scope scope : scopes) {
            separate().append('{');
            putScope(scope).json.append('}');
        }
        json.append(']');
        return this;
    }

    AuditLine putScope(Scope scope) {
        name("namespace").append('[');
        String joined = String.join("\u001f", scope.namespace());
        for (String level : joined.length() <= MAX_TEXT ? scope.namespace() : List.of(bounded(joined))) {
            separate();
            quote(level);
        }
        json.append(']');
        return putAny("table", scope.table());
    }

    byte[] bytes() {
        return (json + "}").getBytes(UTF_8);
    }

    /** Long text keeps its start and a hash, by which it can still be told from any other. */
    static String bounded(String text) {
        if (text.length() <= MAX_TEXT) {
            return text;
        }
        String start = CharMatcher.javaIsoControl().replaceFrom(Ascii.truncate(text, MAX_TEXT / 2, "..."), '.');
        return start + Hashing.sha256().hashString(text, UTF_8);
    }

    private StringBuilder name(String field) {
        return separate().append('"').append(field).append("\":");
    }

    private StringBuilder separate() {
        char last = json.charAt(json.length() - 1);
        return last == '{' || last == '[' ? json : json.append(',');
    }

    private void quote(String text) {
        JsonStringEncoder.getInstance().quoteAsString(text, json.append('"'));
        json.append('"');
    }
}
