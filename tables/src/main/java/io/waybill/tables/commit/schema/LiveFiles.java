package io.waybill.tables.commit.schema;

import static java.util.stream.Collectors.toSet;

import io.waybill.tables.Refusal;
import io.waybill.tables.files.Warehouse;
import io.waybill.tables.manifest.AvroFile;
import io.waybill.tables.manifest.DecodedFile;
import io.waybill.tables.manifest.FileEntry;
import io.waybill.tables.manifest.Listed;
import io.waybill.tables.manifest.Manifest;
import io.waybill.tables.manifest.ManifestListReader;
import io.waybill.tables.manifest.Manifests;
import io.waybill.tables.memory.Reservation;
import io.waybill.tables.state.Definition;
import io.waybill.tables.state.Lineage;
import io.waybill.tables.state.SnapshotInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import org.apache.iceberg.ContentFile;
import org.jspecify.annotations.Nullable;

/** Searches the files that a table has already. It serves all attempts of one request, which read only what is new. */
final class LiveFiles {
    private final Warehouse warehouse;
    private final BiFunction<Lineage, SnapshotInfo, List<Manifest>> lists;
    private final Set<Searched> sound = ConcurrentHashMap.newKeySet();

    private record Searched(String manifest, Misreading misreading) {}

    LiveFiles(Manifests manifests) {
        this.warehouse = manifests.warehouse();
        this.lists = (table, snapshot) -> Listed.manifestsOf(manifests.parents().get(table, snapshot.id()));
    }

    /** Of a table that is being registered, whose lists no cache has. */
    LiveFiles(Warehouse warehouse) {
        this.warehouse = warehouse;
        this.lists = (_, it) -> ManifestListReader.read(it.manifestList(), warehouse.read(it.manifestList()));
    }

    /** Those with live files. None if its list is encrypted. */
    List<Manifest> manifestsOf(@Nullable SnapshotInfo snapshot, Lineage table) {
        return snapshot == null || snapshot.keyId() != null
                ? List.of()
                : lists.apply(table, snapshot).stream()
                        .filter(Manifest::hasLiveFiles)
                        .toList();
    }

    /** The same, or none if the list is lost or damaged, so that a ref which nobody can read holds nothing up. */
    List<Manifest> readableManifestsOf(@Nullable SnapshotInfo snapshot, Lineage table) {
        return Refusal.orNone(() -> manifestsOf(snapshot, table));
    }

    /**
     * The manifests of a snapshot that another does not vouch for. A file that both have can still get rows back, if a
     * delete is left behind.
     */
    List<Manifest> unvouched(SnapshotInfo snapshot, @Nullable SnapshotInfo voucher, Lineage table) {
        List<Manifest> list = manifestsOf(snapshot, table);
        List<Manifest> vouched = readableManifestsOf(voucher, table);
        Set<String> listed = list.stream().map(Manifest::path).collect(toSet());
        Set<String> known = vouched.stream().allMatch(it -> it.isData() || listed.contains(it.path()))
                ? vouched.stream().map(Manifest::path).collect(toSet())
                : Set.of();
        return list.stream().filter(it -> !known.contains(it.path())).toList();
    }

    /** A table may have far more files than one request has memory for, so each manifest reserves its own. */
    Optional<String> find(Misreading misreading, List<Manifest> manifests, Definition table) {
        AtomicReference<@Nullable String> found = new AtomicReference<>();
        warehouse
                .parallel()
                .forEach(manifests.stream().filter(misreading::concerns).toList(), manifest -> {
                    Searched search = new Searched(manifest.path(), misreading);
                    if (found.get() == null && !sound.contains(search)) {
                        Reservation.apart(() -> misreading.findIn(manifest, table, warehouse))
                                .ifPresentOrElse(found::set, () -> sound.add(search));
                    }
                });
        return Optional.ofNullable(found.get());
    }

    /** The paths of those live files in a manifest that pass a test. */
    static List<String> pathsIn(
            Manifest manifest, Definition table, Warehouse warehouse, Predicate<ContentFile<?>> test) {
        List<String> paths = new ArrayList<>();
        DecodedFile.forEach(
                table, manifest, AvroFile.fetch(manifest.path(), warehouse), FileEntry::isLive, (_, file) -> {
                    if (test.test(file)) {
                        paths.add(file.location());
                    }
                });
        return paths;
    }
}
