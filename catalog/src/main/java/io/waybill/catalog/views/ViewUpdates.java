package io.waybill.catalog.views;

import static com.google.common.base.Preconditions.checkArgument;

import io.waybill.tables.Refusal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.apache.iceberg.MetadataUpdate;
import org.apache.iceberg.Schema;
import org.apache.iceberg.view.ImmutableViewVersion;
import org.apache.iceberg.view.ViewMetadata;
import org.apache.iceberg.view.ViewVersion;
import org.jspecify.annotations.Nullable;

/**
 * Applies updates to a view. An id under which the request sent a schema or a version means that one, even if the view
 * has had it before, or a rival has taken the id. Iceberg's builder would fail, or choose the rival's.
 */
final class ViewUpdates {
    private static final int LAST_ADDED = -1;

    private final ViewMetadata.Builder builder;

    /** By the ids that they have in the view. */
    private final NavigableMap<Integer, Schema> stored;

    /** By the ids under which the request knows them. */
    private final Map<Integer, Schema> schemas;

    private final Map<Integer, Added> versions = new HashMap<>();

    private record Added(ViewVersion version, Schema schema) {}

    private ViewUpdates(ViewMetadata base) {
        this.stored = new TreeMap<>(base.schemasById());
        this.builder = ViewMetadata.buildFrom(base);
        this.schemas = new HashMap<>(base.schemasById());
    }

    static ViewMetadata apply(ViewMetadata base, List<MetadataUpdate> updates) {
        ViewUpdates view = new ViewUpdates(base);
        updates.forEach(view::apply);
        return view.builder.build();
    }

    private void apply(MetadataUpdate update) {
        switch (update) {
            case MetadataUpdate.AddSchema add -> {
                add.applyTo(builder);
                var _ = idOf(add.schema());
                schemas.put(LAST_ADDED, add.schema());
                schemas.put(add.schema().schemaId(), add.schema());
            }
            case MetadataUpdate.AddViewVersion add -> add(add.viewVersion());
            case MetadataUpdate.SetCurrentViewVersion set -> choose(set.versionId(), versions.get(set.versionId()));
            default -> update.applyTo(builder);
        }
    }

    private void add(ViewVersion version) {
        Schema schema = schemas.get(version.schemaId());
        if (schema == null && version.schemaId() >= 0 && version.schemaId() < stored.lastKey()) {
            // A rival's replace has expired its last version. A new try sends the schema along.
            throw Refusal.conflict("The view no longer has schema " + version.schemaId());
        }
        checkArgument(schema != null, "Cannot add version with unknown schema: %s", version.schemaId());
        int schemaId = idOf(schema);
        builder.addVersion(
                ImmutableViewVersion.builder().from(version).schemaId(schemaId).build());
        versions.put(LAST_ADDED, new Added(version, schema));
        versions.put(version.versionId(), new Added(version, schema));
    }

    /** The id that Iceberg's builder gives a schema: that of an equal one, or else the next. */
    private int idOf(Schema schema) {
        for (Map.Entry<Integer, Schema> known : stored.entrySet()) {
            if (known.getValue().sameSchema(schema)) {
                return known.getKey();
            }
        }
        int next = stored.lastKey() + 1;
        stored.put(next, schema);
        return next;
    }

    private void choose(int versionId, @Nullable Added added) {
        if (added == null) {
            builder.setCurrentVersionId(versionId);
        } else {
            builder.setCurrentVersion(added.version, added.schema);
        }
    }
}
