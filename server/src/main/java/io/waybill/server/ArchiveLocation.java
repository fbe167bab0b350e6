package io.waybill.server;

import io.waybill.ledger.Ledger;
import io.waybill.ledger.raft.archive.ArchiveConfig;
import io.waybill.ledger.raft.archive.Archiver;
import io.waybill.storage.LocalFileIO;
import io.waybill.storage.Storage;
import io.waybill.storage.s3.LeanS3FileIO;
import java.time.Duration;
import java.util.List;
import java.util.regex.Pattern;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.SupportsPrefixOperations;
import org.jspecify.annotations.Nullable;

/** The archive's place in storage. It has a FileIO of its own, so that no commit waits for a connection behind an upload. */
final class ArchiveLocation implements AutoCloseable {

    private static final String OFF = "off";
    private static final String FOLDER = "/_waybill/archive/";
    private static final Duration RETENTION = Duration.ofHours(24);
    /** A local cluster's archive shares one small disk with everything else. */
    private static final Duration LOCAL_RETENTION = Duration.ofHours(1);

    private final @Nullable FileIO storage;
    private final @Nullable ArchiveConfig archive;
    /** Empty unless the archive has a location of its own. */
    private final List<String> ownRoot;

    ArchiveLocation(NodeConfig config) {
        String chosen = config.text(Option.ARCHIVE_LOCATION);
        // The archive holds every table's metadata and the hashes of secrets, and engines can read the warehouse.
        if (chosen.equals(OFF) || (chosen.isEmpty() && !SecurityConfig.isLocalAndOpen(config))) {
            storage = null;
            archive = null;
            ownRoot = List.of();
            return;
        }
        Duration usual = chosen.isEmpty() ? LOCAL_RETENTION : RETENTION;
        Duration retention =
                config.text(Option.ARCHIVE_RETENTION).isEmpty() ? usual : config.duration(Option.ARCHIVE_RETENTION);
        List<String> root =
                List.of(chosen.isEmpty() ? config.catalog().warehouses().getFirst() : chosen);
        ownRoot = chosen.isEmpty() ? List.of() : root;
        try {
            storage = Storage.open(root, config.storage());
        } catch (IllegalArgumentException e) {
            throw new ConfigException("In the setting 'archive.location': " + e.getMessage());
        }
        if (storage instanceof LeanS3FileIO s3) {
            // A segment's name determines its bytes, and one slow write would hold up all that follow.
            s3.hedge(Pattern.compile("/log/\\d+/[\\d.-]+$").asPredicate());
        }
        boolean canList = storage instanceof SupportsPrefixOperations;
        if (!canList && !chosen.isEmpty()) {
            throw new ConfigException("The setting 'archive.location' needs a FileIO that can list files");
        }
        ArchiveSite site = new ArchiveSite(
                root.getFirst(),
                storage instanceof LocalFileIO directories && !chosen.isEmpty() ? directories : null,
                config.dataDirectory());
        archive = canList ? new ArchiveConfig(in(storage, root.getFirst()), retention, site) : null;
    }

    static BlobMarks in(FileIO storage, String location) {
        return new BlobMarks(storage, List.of(location), FOLDER);
    }

    WarehouseSeals seals(Ledger ledger) {
        return new WarehouseSeals(ledger, storage, ownRoot, WarehouseSeals.Scope.ARCHIVE);
    }

    /** Whether a ledger's cluster has begun its archive in a location. */
    static boolean holds(FileIO storage, String location, Ledger ledger) {
        return Archiver.hasBegunIn(in(storage, location), Long.parseUnsignedLong(ledger.cluster(), 16));
    }

    /** Null if the node keeps no archive. */
    @Nullable
    ArchiveConfig config() {
        return archive;
    }

    @Override
    public void close() {
        if (storage != null) {
            storage.close();
        }
    }
}
