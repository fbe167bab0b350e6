package io.waybill.tables.commit.validation;

import static com.google.common.base.Preconditions.checkArgument;
import static io.waybill.protocol.Checks.CASE_SENSITIVE;
import static io.waybill.protocol.Checks.CONFLICT_FILTER;
import static io.waybill.protocol.Checks.KIND;
import static io.waybill.protocol.Checks.REFERENCED_DATA_FILES;
import static io.waybill.protocol.Checks.REMOVED_DATA_FILE_COUNT;
import static io.waybill.protocol.Checks.ROW_FILTER;
import static io.waybill.protocol.Checks.VALIDATE;

import com.fasterxml.jackson.databind.JsonNode;
import io.waybill.protocol.Checks;
import io.waybill.protocol.Checks.Kind;
import io.waybill.protocol.Checks.Option;
import io.waybill.tables.Refusal;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.expressions.ExpressionParser;
import org.apache.iceberg.util.JsonUtil;
import org.jspecify.annotations.Nullable;

/**
 * What a writer asked of one of Iceberg's updates, beyond what its snapshot shows.
 *
 * @param conflictFilter the rows that it read
 * @param rowFilter the rows that it removes, whichever files hold them
 * @param referenced the data files that its position deletes name
 * @param namedFiles how many data files it named for removal
 */
public record SentChecks(
        Kind kind,
        Set<Option> options,
        boolean caseSensitive,
        @Nullable JsonNode conflictFilter,
        @Nullable JsonNode rowFilter,
        Set<String> referenced,
        int namedFiles) {

    /** Null if the commit has none. */
    public static @Nullable SentChecks in(JsonNode commit) {
        return commit.hasNonNull(Checks.FIELD) ? Refusal.ifInvalid(() -> parse(commit.get(Checks.FIELD))) : null;
    }

    private static SentChecks parse(JsonNode json) {
        checkArgument(json.isObject(), "%s must be a JSON object", Checks.FIELD);
        Kind kind = named(Kind.class, JsonUtil.getString(KIND, json));
        // A safeguard that is misspelt or misplaced would silently guard nothing.
        json.fieldNames()
                .forEachRemaining(field -> checkArgument(
                        field.equals(KIND) || fieldsOf(kind).contains(field),
                        "Checks of kind %s have no field %s",
                        Checks.nameOf(kind),
                        field));
        Set<Option> options = EnumSet.noneOf(Option.class);
        strings(VALIDATE, json).forEach(name -> options.add(named(Option.class, name)));
        checkArgument(
                kind == Kind.ROW_DELTA || !options.contains(Option.DELETED_FILES),
                "Only a row delta can validate %s",
                Checks.nameOf(Option.DELETED_FILES));
        int namedFiles = json.has(REMOVED_DATA_FILE_COUNT) ? JsonUtil.getInt(REMOVED_DATA_FILE_COUNT, json) : 0;
        checkArgument(namedFiles >= 0, "%s cannot be negative", REMOVED_DATA_FILE_COUNT);
        // The snapshot would not show which of the files that it removes were named.
        checkArgument(
                namedFiles == 0 || !json.has(ROW_FILTER),
                "Checks cannot have both %s and %s",
                ROW_FILTER,
                REMOVED_DATA_FILE_COUNT);
        return new SentChecks(
                kind,
                options,
                !json.has(CASE_SENSITIVE) || JsonUtil.getBool(CASE_SENSITIVE, json),
                json.get(CONFLICT_FILTER),
                json.get(ROW_FILTER),
                Set.copyOf(strings(REFERENCED_DATA_FILES, json)),
                namedFiles);
    }

    boolean wants(Option option) {
        return options.contains(option);
    }

    /** Whether it copies rows, so that its new files hold them as they were and would undo a later delete. */
    boolean comparesRemovedFiles() {
        return (kind == Kind.OVERWRITE || kind == Kind.REWRITE || kind == Kind.ROW_DELTA)
                && rowFilter == null
                && wants(Option.NO_CONFLICTING_DELETES);
    }

    /** Binds one of its two filters to the table's schema. */
    FileFilter bind(JsonNode filter, TableMetadata table) {
        return Refusal.ifInvalid(() ->
                FileFilter.of(table, ExpressionParser.fromJson(filter.toString(), table.schema()), caseSensitive));
    }

    private static Set<String> fieldsOf(Kind kind) {
        return switch (kind) {
            case ROW_DELTA ->
                Set.of(VALIDATE, CASE_SENSITIVE, CONFLICT_FILTER, REMOVED_DATA_FILE_COUNT, REFERENCED_DATA_FILES);
            case OVERWRITE -> Set.of(VALIDATE, CASE_SENSITIVE, CONFLICT_FILTER, REMOVED_DATA_FILE_COUNT, ROW_FILTER);
            case REPLACE_PARTITIONS, REWRITE -> Set.of(VALIDATE);
            case DELETE -> Set.of(CASE_SENSITIVE, REMOVED_DATA_FILE_COUNT, ROW_FILTER);
        };
    }

    private static List<String> strings(String field, JsonNode json) {
        return json.has(field) ? JsonUtil.getStringList(field, json) : List.of();
    }

    private static <E extends Enum<E>> E named(Class<E> type, String name) {
        List<String> names =
                Stream.of(type.getEnumConstants()).map(Checks::nameOf).toList();
        checkArgument(names.contains(name), "%s is none of %s", name, names);
        return type.getEnumConstants()[names.indexOf(name)];
    }
}
