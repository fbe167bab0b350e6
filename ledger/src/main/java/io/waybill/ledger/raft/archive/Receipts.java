package io.waybill.ledger.raft.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.waybill.ledger.raft.MarkStore;
import io.waybill.ledger.raft.guard.Marks;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Names the archive's last piece among the marks in the warehouse, because an archive that has lost its last pieces looks
 * whole by itself. No node learns that a command is archived before it has a receipt. Any thread may call, and all calls
 * may block.
 *
 * <p>A receipt also says since when the cluster has kept the warehouse's files. Every deletion waits for a receipt, so none
 * goes past what the receipts say.
 */
final class Receipts {

    /** Each node goes round so many names, since stores limit how often one is written. The last piece of all counts. */
    private static final int NAMES = 64;

    private final MarkStore marks;
    private final String node;
    private final AtomicInteger turn = new AtomicInteger();
    private volatile @Nullable Piece left;

    record Receipt(Piece piece, long filesKeptFromMillis) {

        private static final Pattern TEXT = Pattern.compile("(\\S+) (-?\\d{1,18})");

        private static Optional<Receipt> parse(String text) {
            Matcher parts = TEXT.matcher(text);
            return parts.matches()
                    ? Piece.named(parts.group(1)).map(piece -> new Receipt(piece, Long.parseLong(parts.group(2))))
                    : Optional.empty();
        }

        private Receipt max(Receipt other) {
            return new Receipt(
                    Collections.max(List.of(piece, other.piece), Piece.IN_ORDER),
                    Math.max(filesKeptFromMillis, other.filesKeptFromMillis));
        }
    }

    Receipts(MarkStore marks, String node) {
        this.marks = marks;
        this.node = node;
    }

    /** The furthest of all that the nodes of a cluster have left. */
    static Optional<Receipt> last(MarkStore marks, String cluster) {
        return marks.locations().stream()
                .flatMap(location ->
                        Marks.atOnce(location.list(folderOf(cluster)).stream(), name -> read(location, name)).stream())
                .flatMap(Optional::stream)
                .reduce(Receipt::max);
    }

    void leave(String cluster, Piece piece, long filesKeptFromMillis) {
        if (!piece.equals(left)) {
            String name = folderOf(cluster) + node + "~" + Math.floorMod(turn.getAndIncrement(), NAMES);
            marks.write(name, (piece.name() + " " + filesKeptFromMillis).getBytes(UTF_8));
            left = piece;
        }
    }

    private static Optional<Receipt> read(MarkStore location, String name) {
        return Optional.ofNullable(location.read(name))
                .map(bytes -> Receipt.parse(new String(bytes, UTF_8))
                        .orElseThrow(() -> new DamagedArchiveException("The receipt _waybill/marks/" + name
                                + " in the warehouse is damaged. Delete it to do without it")));
    }

    private static String folderOf(String cluster) {
        return "archived/" + cluster + "/";
    }
}
