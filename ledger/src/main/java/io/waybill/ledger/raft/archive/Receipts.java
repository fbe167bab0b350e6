package io.waybill.ledger.raft.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.waybill.ledger.raft.MarkStore;
import io.waybill.ledger.raft.guard.Marks;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Names the archive's last piece among the marks in the warehouse, because an archive that has lost its last pieces looks
 * whole by itself. No node learns that a command is archived before it has a receipt. Any thread may call, and all calls
 * may block.
 */
final class Receipts {

    /** Each node goes round so many names, since stores limit how often one is written. The last piece of all counts. */
    private static final int NAMES = 64;

    private final MarkStore marks;
    private final String node;
    private final AtomicInteger turn = new AtomicInteger();
    private volatile @Nullable Piece left;

    Receipts(MarkStore marks, String node) {
        this.marks = marks;
        this.node = node;
    }

    /** The last piece that any node of a cluster is known to have stored. */
    static Optional<Piece> last(MarkStore marks, String cluster) {
        return marks.locations().stream()
                .flatMap(location ->
                        Marks.atOnce(location.list(folderOf(cluster)).stream(), name -> read(location, name)).stream())
                .flatMap(Optional::stream)
                .max(Piece.IN_ORDER);
    }

    void leave(String cluster, Piece piece) {
        if (!piece.equals(left)) {
            String name = folderOf(cluster) + node + "~" + Math.floorMod(turn.getAndIncrement(), NAMES);
            marks.write(name, piece.name().getBytes(UTF_8));
            left = piece;
        }
    }

    private static Optional<Piece> read(MarkStore location, String name) {
        return Optional.ofNullable(location.read(name))
                .map(bytes -> Piece.named(new String(bytes, UTF_8))
                        .orElseThrow(() -> new DamagedArchiveException("The receipt _waybill/marks/" + name
                                + " in the warehouse is damaged. Delete it to do without it")));
    }

    private static String folderOf(String cluster) {
        return "archived/" + cluster + "/";
    }
}
