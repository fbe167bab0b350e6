package io.waybill.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.waybill.protocol.Checks;
import io.waybill.protocol.Checks.Kind;
import io.waybill.protocol.Checks.Option;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFiles;
import org.apache.iceberg.OverwriteFiles;
import org.apache.iceberg.ReplacePartitions;
import org.apache.iceberg.RewriteFiles;
import org.apache.iceberg.RowDelta;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;
import org.jspecify.annotations.Nullable;

/**
 * What an engine has asked Iceberg to validate in one update, learnt from its calls to the builder. The catalog is sent
 * these checks only if every one of the calls is known here. Otherwise the commit is strict.
 */
final class UpdateChecks {
    /** Well within the limit on a request's size. */
    private static final int MOST_CHARACTERS = 4 << 20;

    private static final Map<Class<?>, Kind> KINDS = Map.of(
            RowDelta.class,
            Kind.ROW_DELTA,
            OverwriteFiles.class,
            Kind.OVERWRITE,
            ReplacePartitions.class,
            Kind.REPLACE_PARTITIONS,
            DeleteFiles.class,
            Kind.DELETE,
            RewriteFiles.class,
            Kind.REWRITE);

    private final Set<Option> options = EnumSet.noneOf(Option.class);
    private final Set<String> removed = new HashSet<>();
    private final Set<String> referenced = new TreeSet<>();
    private @Nullable Expression conflictFilter;
    private Expression rowFilter = Expressions.alwaysFalse();
    private boolean caseSensitive = true;

    /** Null if the catalog cannot run the update's checks. */
    private @Nullable Kind kind;

    UpdateChecks(Class<?> type) {
        kind = KINDS.get(type);
        if (kind == Kind.REWRITE) {
            options.add(Option.NO_CONFLICTING_DELETES);
        }
    }

    /** Learns from a call that Iceberg's builder has yet to see, and replaces any argument that it uses up. */
    synchronized void note(String method, Object[] arguments) {
        if (kind == null || Arrays.stream(arguments).anyMatch(Objects::isNull)) {
            kind = null;
            return;
        }
        switch (method) {
            case "deleteFile", "removeRows" -> remove(arguments[0]);
            case "deleteFiles" -> ((Set<?>) arguments[0]).forEach(this::remove);
            case "overwriteByRowFilter", "deleteFromRowFilter" -> {
                // An overwrite removes what either of two filters matches, and may validate by the last alone.
                kind = kind == Kind.OVERWRITE && hasRowFilter() ? null : kind;
                rowFilter = Expressions.or(rowFilter, (Expression) arguments[0]);
            }
            case "conflictDetectionFilter" -> conflictFilter = (Expression) arguments[0];
            case "caseSensitive" -> caseSensitive = (Boolean) arguments[0];
            case "validateDataFilesExist" -> {
                List<String> paths = new ArrayList<>();
                ((Iterable<?>) arguments[0]).forEach(path -> paths.add(path.toString()));
                referenced.addAll(paths);
                arguments[0] = paths;
            }
            case "validateNoConflictingData", "validateNoConflictingDataFiles" ->
                options.add(Option.NO_CONFLICTING_DATA);
            case "validateNoConflictingDeletes", "validateNoConflictingDeleteFiles" ->
                options.add(Option.NO_CONFLICTING_DELETES);
            case "validateDeletedFiles" -> options.add(Option.DELETED_FILES);
            // Equality deletes still reach new files that keep an old sequence number.
            case "dataSequenceNumber" -> options.remove(Option.NO_CONFLICTING_DELETES);
            // A rewrite of delete files reads no history, and so gains nothing.
            case "addFile" -> kind = arguments[0] instanceof DataFile ? kind : null;
            // The snapshot or the request's assertion shows these.
            case "addRows", "addDeletes", "removeDeletes", "set", "toBranch", "validateFromSnapshot" -> {}
            // The builder checks these on its own parent, and the catalog moves no snapshot that would come out
            // otherwise.
            case "validateFilesExist", "validateAppendOnly", "validateAddedFilesMatchOverwriteFilter" -> {}
            case "deleteWith", "scanManifestsWith", "writeManifestsWith", "apply" -> {}
            case "commit", "updateEvent", "toString", "hashCode" -> {}
            // Such as validateWith, or whatever a later release of Iceberg adds.
            default -> kind = null;
        }
    }

    /** Null unless a request can say all of them exactly. */
    synchronized @Nullable JsonNode toJson(TableMetadata table) {
        if (kind == null
                || (hasRowFilter() && !removed.isEmpty())
                || table.properties().containsKey(TableProperties.ENCRYPTION_TABLE_KEY)) {
            return null;
        }
        ObjectNode json = JsonNodeFactory.instance.objectNode().put(Checks.KIND, Checks.nameOf(kind));
        if (!caseSensitive) {
            json.put(Checks.CASE_SENSITIVE, false);
        }
        // A rewrite fails by itself if one of its files is missing.
        if (!removed.isEmpty() && kind != Kind.REWRITE) {
            json.put(Checks.REMOVED_DATA_FILE_COUNT, removed.size());
        }
        options.forEach(option -> json.withArray(Checks.VALIDATE).add(Checks.nameOf(option)));
        referenced.forEach(path -> json.withArray(Checks.REFERENCED_DATA_FILES).add(path));
        boolean isExact = (conflictFilter == null || put(json, Checks.CONFLICT_FILTER, conflictFilter, table))
                && (!hasRowFilter() || put(json, Checks.ROW_FILTER, rowFilter, table));
        return isExact && json.toString().length() <= MOST_CHARACTERS ? json : null;
    }

    private boolean hasRowFilter() {
        return rowFilter.op() != Expression.Operation.FALSE;
    }

    private boolean put(ObjectNode json, String field, Expression filter, TableMetadata table) {
        JsonNode exact = Filters.toJson(filter, table.schema(), caseSensitive);
        json.set(field, exact);
        return exact != null;
    }

    private void remove(Object file) {
        removed.add(file instanceof DataFile data ? data.location() : file.toString());
    }
}
