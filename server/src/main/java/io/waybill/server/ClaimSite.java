package io.waybill.server;

import io.waybill.catalog.names.Homes;
import io.waybill.catalog.warehouses.FirstLocations;
import io.waybill.catalog.warehouses.WarehouseRow;
import io.waybill.catalog.warehouses.WarehouseRows;
import io.waybill.ledger.Ledger;
import io.waybill.ledger.Rows;
import io.waybill.ledger.raft.HomeNotes;
import io.waybill.ledger.raft.LocationClaim;
import io.waybill.ledger.raft.MachineClock;
import io.waybill.ledger.raft.Member;
import io.waybill.ledger.raft.Tenure;
import io.waybill.storage.s3.LeanS3FileIO;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.iceberg.io.FileIO;

/** What a node's settings say of where a warehouse after the first really is. */
record ClaimSite(NodeConfig node, WarehouseRow row) implements LocationClaim.Site {
    LocationClaim claim(FileIO storage, Ledger ledger) {
        return new LocationClaim(
                ledger, new BlobMarks(storage, List.of(row.location()), "/_waybill/"), this, MachineClock.system());
    }

    /** Whether a cluster that has just been restored with some rows should inherit it, as far as they and the notes of later moves tell. */
    boolean isLikelyInherited(Rows rows, HomeNotes notes) {
        Tenure tenure = Tenure.in(rows, key());
        return sharesStore()
                && (tenure.number() == 0
                        ? namesHome() && !mapsHome()
                        : homes().contains(tenure.home()) && !notes.showAway(tenure.cluster()));
    }

    @Override
    public Member self() {
        return node.self();
    }

    @Override
    public byte[] key() {
        return WarehouseRows.tenureKey(row.id());
    }

    @Override
    public List<Long> homes() {
        return new OwnStorage(node).addresses();
    }

    @Override
    public LocationClaim.Home home(Ledger ledger) {
        FirstLocations.Home home = FirstLocations.Home.in(ledger.rows());
        return home.cluster().equals(ledger.cluster())
                ? new LocationClaim.Home(home.move(), home.addresses())
                : new LocationClaim.Home(0, homes().subList(0, 1)); // As the cluster is about to declare.
    }

    @Override
    public boolean namesHome() {
        return node.catalog().warehouses().stream().map(Homes::canonical).anyMatch(Homes.canonical(row.home())::equals);
    }

    @Override
    public boolean mapsHome() {
        return node.buckets().moves(row.home());
    }

    @Override
    public boolean sharesStore() {
        String home = Homes.canonical(node.catalog().warehouses().getFirst());
        if (LeanS3FileIO.handles(row.location())) {
            return LeanS3FileIO.handles(home) && !WarehouseSettings.hasOwnStore(row.settings());
        }
        try {
            return home.startsWith("/")
                    && Files.getFileStore(Path.of(home)).equals(Files.getFileStore(Path.of(row.location())));
        } catch (IOException _) {
            return false;
        }
    }

    @Override
    public String lastCopy(Rows rows) {
        return FirstLocations.lastCopy(rows);
    }

    @Override
    public String refusal() {
        return "'%s' is held by another cluster, or may be. To take it for good, run `waybill warehouse alter %1$s --adopt`"
                .formatted(row.name());
    }
}
