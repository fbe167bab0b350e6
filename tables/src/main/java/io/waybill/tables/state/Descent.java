package io.waybill.tables.state;

import io.waybill.ledger.Packer;
import io.waybill.ledger.Rows;
import io.waybill.ledger.Unpacker;
import java.time.Instant;
import java.util.Objects;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/**
 * What a metadata file must descend from to take a table's place without losing a commit. That is the table's last change,
 * which the file must show: by having its result, or by its metadata log. A file that cannot show it does not pass.
 *
 * <p>A registered table that no commit has changed since may have versions of the catalog's own, as when its file was mended.
 * Its source knows nothing of those, so descent from the registered file is enough. If that file held no commit made here,
 * the table is a <em>mirror</em>. It has nothing of its own to lose, so a later file passes unless its log shows a fork.
 */
public final class Descent {
    private static final long ERASED = 0;

    private final long tableId;
    private final LastChange last;
    private final @Nullable String lastFile;

    /** Null unless the table is as it was registered. */
    private final @Nullable Source source;

    private record Source(String file, LastChange change, boolean isMirrored) {
        static Source read(Unpacker in) {
            return new Source(in.text(), LastChange.read(in), in.flag());
        }

        Packer write(Packer out) {
            return change.write(out.text(file)).flag(isMirrored);
        }
    }

    private Descent(long tableId, LastChange last, @Nullable String lastFile, @Nullable Source source) {
        this.tableId = tableId;
        this.last = last;
        this.lastFile = lastFile;
        this.source = source;
    }

    public static Descent of(Rows rows, long tableId, Head head) {
        LastChange last = LastChange.of(rows, tableId, head);
        byte[] row = rows.get(key(tableId));
        Source source = null;
        if (row != null) {
            // Comparing spares each commit a write, and an expiry or a new file by the catalog changes neither.
            Unpacker in = new Unpacker(row);
            if (in.number() == head.snapshotsAdded() && LastChange.read(in).hasTheResultOf(last)) {
                source = Source.read(in);
            }
        }
        return new Descent(tableId, last, head.file(), source);
    }

    /** Records the file that a table has just been made from. */
    public static void noteSource(TableState table, TableMetadata file, boolean isMirrored, Overlay rows) {
        Packer asRegistered =
                LastChange.of(table).write(new Packer().number(table.head().snapshotsAdded()));
        Source source = new Source(file.metadataFileLocation(), LastChange.of(file), isMirrored);
        rows.put(key(table.id()), source.write(asRegistered).pack());
    }

    /** That of an erased table, from its {@link #row}. */
    public static Descent read(byte[] row) {
        Unpacker in = new Unpacker(row);
        return new Descent(ERASED, LastChange.read(in), null, in.hasMore() ? Source.read(in) : null);
    }

    public byte[] row() {
        Packer out = last.write(new Packer());
        return (source == null ? out : source.write(out)).pack();
    }

    public boolean isOfAMirror() {
        return source != null && source.isMirrored;
    }

    public Instant lastChangedAt() {
        return Instant.ofEpochMilli((source == null ? last : source.change).atMillis());
    }

    public boolean isShownBy(TableMetadata file) {
        return shows(file, last, lastFile)
                || (source != null
                        && (shows(file, source.change, source.file)
                                || (source.isMirrored && source.change.predatesTheLogOf(file))));
    }

    /** By name too, since another catalog's clock may be behind. */
    private boolean shows(TableMetadata file, LastChange change, @Nullable String name) {
        return Objects.equals(file.metadataFileLocation(), name)
                || file.previousFiles().stream().anyMatch(entry -> entry.file().equals(name))
                || change.isShownBy(file, gap -> MetadataFiles.isCatalogs(gap, tableId));
    }

    private static byte[] key(long tableId) {
        return RowKind.SOURCE.of(tableId).pack();
    }
}
