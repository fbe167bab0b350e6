package io.waybill.tables.commit.schema;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Maps;
import io.waybill.protocol.Promotions;
import io.waybill.tables.Refusal;
import io.waybill.tables.manifest.Manifest;
import io.waybill.tables.state.Definition;
import io.waybill.tables.state.SnapshotInfo;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types.NestedField;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the schema that a new snapshot names. Engines read a tag, a past moment and, in Spark, a branch by that schema,
 * so it must read the files that the snapshot inherits too. Since each snapshot is held to its parent, the schema of a
 * head stands for all the files under it.
 */
public final class SnapshotSchema {
    private SnapshotSchema() {}

    /**
     * The writer's schema, by which ClickHouse reads the new files, unless that would show some rows wrongly. Then it is
     * the current one. Refuses the snapshot if that cannot read all of its files either.
     *
     * @param parent the one that it lands on
     * @param list the manifests that it lands with
     * @param mayBeStale whether its sender may have missed a schema with which its workers wrote
     */
    public static int choose(
            Definition table,
            SnapshotInfo sent,
            @Nullable SnapshotInfo parent,
            List<Manifest> list,
            boolean mayBeStale) {
        Schema current = table.metadata().schema();
        Schema written = requireNonNullElse(of(sent, table), current);
        if (written.schemaId() == current.schemaId()
                && (parent == null || Objects.equals(parent.schemaId(), current.schemaId()))) {
            return current.schemaId();
        }
        Schema inherited = parent != null && inheritsFiles(sent, list) ? of(parent, table) : null;
        List<Schema> ofFiles = List.of(written, requireNonNullElse(inherited, written), mayBeStale ? current : written);
        if (ofFiles.stream().allMatch(it -> it.schemaId() == written.schemaId() || showsRowsOf(it, written, table))
                && readsDroppedColumns(written, inherited != null, table)) {
            return written.schemaId();
        }
        for (Schema files : ofFiles) {
            Promotions.misread(Promotions.typesOf(files), current).ifPresent(how -> {
                throw Refusal.badRequest(
                        "Snapshot %d would hold files in which %s. Give the column its type back, or replace all rows"
                                .formatted(sent.id(), how));
            });
        }
        return current.schemaId();
    }

    /** Null if it names none that the table has. */
    static @Nullable Schema of(SnapshotInfo snapshot, Definition table) {
        return of(snapshot.schemaId(), table);
    }

    static @Nullable Schema of(@Nullable Integer id, Definition table) {
        Schema current = table.metadata().schema();
        return id == null ? null : id == current.schemaId() ? current : table.schema(id);
    }

    /** An encrypted list may. */
    private static boolean inheritsFiles(SnapshotInfo snapshot, List<Manifest> list) {
        return snapshot.keyId() != null
                || list.stream()
                        .filter(Manifest::isData)
                        .anyMatch(it -> it.snapshotId() == snapshot.id() ? it.hasExistingFiles() : it.hasLiveFiles());
    }

    /** Whether the writer's schema reads rows of another, and shows all that the table still shows of them. */
    private static boolean showsRowsOf(Schema files, Schema written, Definition table) {
        Schema current = table.metadata().schema();
        for (NestedField column : TypeUtil.indexById(files.asStruct()).values()) {
            NestedField own = written.findField(column.fieldId());
            NestedField now = current.findField(column.fieldId());
            if (own == null ? now != null : !shows(own, column) && (now == null || !shows(own, now))) {
                return false;
            }
        }
        return !requiresDroppedColumn(written, files, current)
                && Promotions.misread(Promotions.typesOf(files), written).isEmpty();
    }

    /**
     * No later schema vouches for a dropped column, so older files may have it with any type that it ever had. Those are
     * known only if the table still has every schema from the writer's to its own.
     */
    private static boolean readsDroppedColumns(Schema written, boolean hasOlderFiles, Definition table) {
        Schema current = table.metadata().schema();
        Function<Schema, Map<Integer, Type>> dropped =
                schema -> Maps.filterKeys(Promotions.typesOf(schema), id -> current.findField(id) == null);
        if (written.schemaId() == current.schemaId() || dropped.apply(written).isEmpty()) {
            return true;
        }
        boolean knowsAllTypes = written.schemaId() < current.schemaId()
                && IntStream.range(written.schemaId(), current.schemaId()).allMatch(id -> table.schema(id) != null);
        return (knowsAllTypes || !hasOlderFiles)
                && table.schemas()
                        .map(dropped)
                        .allMatch(types -> Promotions.misread(types, written).isEmpty());
    }

    private static boolean shows(NestedField own, NestedField other) {
        return own.name().equals(other.name())
                && (own.isOptional() || other.isRequired())
                && ChangedDefaults.isKept(other, own);
    }

    /** Readers fail on a file that lacks a required column. */
    private static boolean requiresDroppedColumn(Schema written, Schema files, Schema current) {
        Map<Integer, NestedField> columns = TypeUtil.indexById(written.asStruct());
        return columns.values().stream()
                .filter(NestedField::isRequired)
                .map(NestedField::fieldId)
                .anyMatch(id -> files.findField(id) == null && current.findField(id) == null);
    }
}
