package io.waybill.harness.differential;

import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.MetadataUpdate;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.SnapshotSummary;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.UpdateRequirement.AssertRefSnapshotID;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.exceptions.CommitFailedException;
import org.apache.iceberg.exceptions.ValidationException;
import org.apache.iceberg.inmemory.InMemoryCatalog;
import org.apache.iceberg.inmemory.InMemoryFileIO;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.LocationProvider;
import org.apache.iceberg.rest.HTTPRequest;
import org.apache.iceberg.rest.RESTCatalog;
import org.apache.iceberg.rest.RESTCatalogAdapter;
import org.apache.iceberg.rest.RESTResponse;
import org.apache.iceberg.rest.requests.UpdateTableRequest;
import org.apache.iceberg.rest.responses.ErrorResponse;
import org.apache.iceberg.types.Type.TypeID;

/** Iceberg's own client and its own REST handlers, over a catalog in memory. It remembers each version of one table. */
final class Reference implements Closeable {
    private record Version(TableMetadata metadata, Shown shown) {}

    final RESTCatalog catalog;
    private final InMemoryCatalog store = new InMemoryCatalog();
    private final StrandedDeletes stranded = new StrandedDeletes();
    private final TableIdentifier name;
    private final List<Version> versions = new ArrayList<>();
    private final Set<String> ignoredSpecs = new HashSet<>();
    private Consumer<List<MetadataUpdate>> beforeNextCommit = _ -> {};

    Reference(TableIdentifier name) {
        this.name = name;
        store.initialize("reference", Map.of("warehouse", "/reference"));
        catalog = new RESTCatalog(_ -> new Handlers());
        catalog.initialize(
                "reference",
                Map.of("io-impl", InMemoryFileIO.class.getName(), "rest-metrics-reporting-enabled", "false"));
    }

    /** @param assertsRemovals whether that commit asserts the refs that it removes, as those of Waybill's client do */
    void beforeNextCommit(Runnable rival, boolean assertsRemovals) {
        beforeNextCommit = updates -> {
            TableMetadata seen = versions.getLast().metadata;
            rival.run();
            for (MetadataUpdate update : assertsRemovals ? updates : List.<MetadataUpdate>of()) {
                if (update instanceof MetadataUpdate.RemoveSnapshotRef remove) {
                    new AssertRefSnapshotID(
                                    remove.name(), seen.ref(remove.name()).snapshotId())
                            .validate(versions.getLast().metadata);
                }
            }
        };
    }

    int latest() {
        return versions.size() - 1;
    }

    Shown shown(int version) {
        return comparable(versions.get(version).shown);
    }

    Shown comparable(Shown shown) {
        return shown.without(ignoredSpecs);
    }

    /**
     * Waybill's lists drop manifests without live files, which Iceberg's fast append keeps. So a clean-up may remove a spec
     * there that only such manifests hold here. From then on that spec is not compared.
     */
    void ignoreEmptySpecsMissingFrom(Shown waybill) {
        if (!comparable(waybill).equals(shown(latest()))) {
            Shown.emptySpecs(at(latest())).stream()
                    .filter(spec -> !waybill.history().contains(spec))
                    .forEach(ignoredSpecs::add);
        }
    }

    /** The newest version that looks like this, or -1. */
    int versionOf(Shown shown) {
        return versions.stream().map(it -> comparable(it.shown)).toList().lastIndexOf(comparable(shown));
    }

    /** The same, whatever its other snapshots. */
    int versionOf(Object definition, Object refs) {
        return versions.stream()
                .map(version -> List.of(version.shown.definition(), version.shown.refs()))
                .toList()
                .lastIndexOf(List.of(definition, refs));
    }

    /** A table object that was loaded at this version. */
    Table at(int version) {
        return new BaseTable(
                new Stale(operationsOf(catalog.loadTable(name)), versions.get(version).metadata), name.toString());
    }

    /** Has a table object's open transaction sent as it was built, for the handlers to judge by its requirements. */
    static void sendAsBuilt(Table table) {
        ((Stale) operationsOf(table)).skipsRefresh = true;
    }

    @Override
    public void close() throws IOException {
        catalog.close();
    }

    private static TableOperations operationsOf(Table table) {
        return ((HasTableOperations) table).operations();
    }

    /** The handlers would drop a ref that a rival has just moved to an expiring snapshot, though it be main. */
    private void refuseToExpireAHead(List<MetadataUpdate> updates) {
        Map<String, SnapshotRef> refs =
                new HashMap<>(versions.getLast().metadata.refs());
        for (MetadataUpdate update : updates) {
            if (update instanceof MetadataUpdate.SetSnapshotRef set) {
                refs.remove(set.name());
            } else if (update instanceof MetadataUpdate.RemoveSnapshots remove
                    && refs.values().stream()
                            .anyMatch(ref -> remove.snapshotIds().contains(ref.snapshotId()))) {
                throw new CommitFailedException("A ref has moved to a snapshot that would expire");
            }
        }
    }

    /**
     * The handlers would land a cherry-pick whose files an expiry has deleted, and leave a ref with partitions of a wider
     * type than their column's, on which the library's own scans crash, or a branch with such values.
     */
    private void refuseUnreadableHeads(UpdateTableRequest request) {
        TableMetadata before = versions.getLast().metadata;
        TableMetadata after;
        try {
            request.requirements().forEach(requirement -> requirement.validate(before));
            TableMetadata.Builder builder = TableMetadata.buildFrom(before);
            request.updates().forEach(update -> update.applyTo(builder));
            after = builder.build();
        } catch (RuntimeException _) {
            return; // The handlers refuse it too.
        }
        InMemoryFileIO io = new InMemoryFileIO();
        for (SnapshotRef ref : after.refs().values()) {
            Snapshot head = after.snapshot(ref.snapshotId());
            Schema written = after.schemasById().getOrDefault(head.schemaId(), after.schema());
            boolean narrowed = narrows(written, after.schema());
            if (narrowed && head.allManifests(io).stream().anyMatch(it -> isByPart(after.spec(it.partitionSpecId())))) {
                throw new ValidationException("A ref's partitions would be wider than their column");
            }
            if (narrowed
                    && ref.isBranch()
                    && head.dataManifests(io).stream().anyMatch(it -> it.hasAddedFiles() || it.hasExistingFiles())) {
                throw new ValidationException("A branch's values would be wider than their column");
            }
            if (before.snapshot(head.snapshotId()) == null
                    && head.summary().containsKey(SnapshotSummary.SOURCE_SNAPSHOT_ID_PROP)
                    && head.dataManifests(io).stream()
                            .flatMap(it -> Rows.all(ManifestFiles.read(it, io, after.specsById())).stream())
                            .anyMatch(file -> !io.fileExists(file.location()))) {
                throw new ValidationException("A cherry-picked file is gone");
            }
        }
        for (MetadataUpdate update : request.updates()) {
            if (update instanceof MetadataUpdate.AddSnapshot add) {
                stranded.refuse(before, add.snapshot());
            }
        }
    }

    /** Whether files of this version have a wider column than the table now. */
    boolean hasNarrowedSince(int version) {
        return narrows(
                versions.get(version).metadata.schema(),
                versions.getLast().metadata.schema());
    }

    private static boolean narrows(Schema from, Schema to) {
        return from.findType("part").typeId() == TypeID.LONG
                && to.findType("part").typeId() == TypeID.INTEGER;
    }

    private static boolean isByPart(PartitionSpec spec) {
        return spec != null
                && spec.fields().stream().anyMatch(field -> field.transform().isIdentity());
    }

    private final class Handlers extends RESTCatalogAdapter {
        Handlers() {
            super(store);
        }

        @Override
        protected <T extends RESTResponse> T execute(
                HTTPRequest request,
                Class<T> type,
                Consumer<ErrorResponse> errorHandler,
                Consumer<Map<String, String>> headers) {
            if (request.method() != HTTPRequest.HTTPMethod.POST
                    || !request.path().contains("/tables")) {
                return super.execute(request, type, errorHandler, headers);
            }
            if (request.body() instanceof UpdateTableRequest update) {
                Consumer<List<MetadataUpdate>> rival = beforeNextCommit;
                beforeNextCommit = _ -> {};
                rival.accept(update.updates());
                refuseToExpireAHead(update.updates());
                refuseUnreadableHeads(update);
            }
            T response = super.execute(request, type, errorHandler, headers);
            Table table = store.loadTable(name);
            versions.add(new Version(operationsOf(table).current(), Shown.by(table)));
            return response;
        }
    }

    private static final class Stale implements TableOperations {
        private final TableOperations fresh;
        private TableMetadata held;
        private boolean skipsRefresh;

        Stale(TableOperations fresh, TableMetadata held) {
            this.fresh = fresh;
            this.held = held;
        }

        @Override
        public TableMetadata current() {
            return held;
        }

        @Override
        public TableMetadata refresh() {
            held = skipsRefresh ? held : fresh.refresh();
            skipsRefresh = false;
            return held;
        }

        @Override
        public void commit(TableMetadata base, TableMetadata metadata) {
            fresh.commit(base, metadata);
            held = fresh.current();
        }

        @Override
        public FileIO io() {
            return fresh.io();
        }

        @Override
        public String metadataFileLocation(String fileName) {
            return fresh.metadataFileLocation(fileName);
        }

        @Override
        public LocationProvider locationProvider() {
            return fresh.locationProvider();
        }
    }
}
