package io.waybill.tables.state;

import io.waybill.ledger.Packer;
import io.waybill.ledger.Rows;
import io.waybill.ledger.Unpacker;
import io.waybill.tables.Receipt;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether one snapshot descends from another, however long ago they expired.
 *
 * <p>A snapshot's first child continues its <em>line</em>, and any further child starts a new one. Each line keeps one
 * small row that says where it forked. Some rows also point further back, as in a skew-binary list, so a test's reads grow
 * only with the logarithm of the forks between the two snapshots.
 */
public final class Ancestry {
    private final Lineage table;

    public enum Answer {
        YES,
        NO,
        /** History has a hole: it was registered with one, or was written before lines were kept. */
        UNKNOWN
    }

    /**
     * Where a snapshot is in its table's history.
     *
     * @param line the serial of its line's first snapshot, or 0 if the first storage format kept only its own serial
     */
    public record Place(long line, long serial) {
        public static final Place UNKNOWN = new Place(0, 0);

        public static Place read(Unpacker in) {
            return new Place(in.number(), in.number());
        }

        public Packer write(Packer out) {
            return out.number(line).number(serial);
        }
    }

    record Point(long snapshotId, Place place) {}

    /**
     * @param end the serial of its last snapshot, or 0 while the table's newest snapshot is on it
     * @param jump only a shortcut. Releases before 0.7.0 ignore it, and drop it when they write the row
     */
    private record Line(
            long end, long parentId, Place parent, @Nullable Jump jump) {}

    /** Where a walk back from a line is after so many forks, with no hole among them. */
    private record Jump(long forks, Point to) {}

    Ancestry(Lineage table) {
        this.table = table;
    }

    /** Whether the snapshot at a place is the head or among its ancestors. */
    public Answer contains(@Nullable Long headId, Place place) {
        // Lines of the first storage format are unbroken runs, so the last to start before a serial is the one with it.
        boolean lineIsKnown = place.line != 0;
        Place at = backTo(headId, lineIsKnown ? place.line : place.serial, place.serial);
        if (Place.UNKNOWN.equals(at)) {
            return Answer.UNKNOWN;
        }
        return at != null && (!lineIsKnown || at.line == place.line) && at.serial >= place.serial
                ? Answer.YES
                : Answer.NO;
    }

    /** Whether the snapshot at a place is known to have had no child when the table last went on elsewhere. */
    public boolean endsItsLine(Place place) {
        Line line = read(place.line);
        return line != null && line.end == place.serial;
    }

    /**
     * Whether a snapshot is the one at a place, or descends from it only through snapshots that landed after a serial.
     *
     * @param place {@link Place#UNKNOWN} stands for the parent of those that have none. If it landed before that serial, its first
     *     child must have landed by then
     */
    public boolean isBuiltOn(long snapshotId, Place place, long after) {
        if (place.equals(Place.UNKNOWN)) {
            return backTo(snapshotId, Math.max(0, after)) == null;
        }
        return place.serial >= after
                ? contains(snapshotId, place) == Answer.YES
                : place.equals(backTo(snapshotId, after));
    }

    /** No later snapshot than that with this serial fails {@link #isBuiltOn}. It is the highest long while the newest one does. */
    public long lastNotBuiltOn(Rows rows, Place place, long after) {
        boolean hasItsLine = place.serial >= after;
        Set<Long> inside = new HashSet<>();
        long[] last = {hasItsLine ? place.serial - 1 : after};
        // A line comes after the one from which it forked.
        RowKind.LINE.forEach(rows, table.tableId(), (name, row) -> {
            if (!name.hasMore()) {
                return;
            }
            long id = name.number();
            Line line = parse(row);
            boolean forksFromIt = hasItsLine
                    ? line.parent.line == place.line && line.parent.serial >= place.serial
                    : line.parent.equals(place) && id > after;
            if (forksFromIt || inside.contains(line.parent.line)) {
                inside.add(id);
            } else if (id != place.line || !hasItsLine) {
                last[0] = Math.max(last[0], line.end == 0 ? Long.MAX_VALUE : line.end);
            }
        });
        return last[0];
    }

    /** Whether a snapshot's history has a {@linkplain Answer#UNKNOWN hole}. */
    boolean hasHoleBehind(@Nullable Long headId) {
        return backTo(headId, 0) != null;
    }

    /** The id of the newest ancestor that is in such a hole, or null. */
    @Nullable
    Long missingAncestorOf(@Nullable Long headId) {
        Point head = pointOf(headId);
        Point hole = head == null ? null : backTo(head, 0, 0);
        return hole == null ? null : hole.snapshotId;
    }

    /** Whether the table's first snapshot, if it has had one, landed in the first storage format. */
    public boolean beganWithoutLines() {
        return read(1) == null;
    }

    /** Whether a snapshot is on a line that began in the first storage format. */
    public boolean predatesLines(long snapshotId) {
        Place place = placeOf(snapshotId);
        return !place.equals(Place.UNKNOWN) && read(place.line) == null;
    }

    /**
     * The newest of the head and its ancestors that is on this line or an older one: null if there is none, and
     * {@link Place#UNKNOWN} if a hole comes first.
     */
    public @Nullable Place backTo(@Nullable Long headId, long oldEnough) {
        return backTo(headId, oldEnough, 0);
    }

    /** @param sought the serial of the snapshot that is looked for: none that landed after a hole can be behind it */
    private @Nullable Place backTo(@Nullable Long headId, long oldEnough, long sought) {
        Point head = pointOf(headId);
        Point reached = head == null ? null : backTo(head, oldEnough, sought);
        return reached == null ? null : reached.place;
    }

    @Nullable
    Point pointOf(@Nullable Long snapshotId) {
        Lineage.Landed landed = snapshotId == null ? null : table.landed(snapshotId);
        return landed == null ? null : new Point(landed.receipt().snapshotId(), landed.place());
    }

    /** The snapshot from which another one's line forked, or null if none is known. */
    @Nullable
    Point forkOf(Point point) {
        Point fork = backTo(point, point.place.line - 1, 0);
        return fork == null || fork.place.equals(Place.UNKNOWN) ? null : fork;
    }

    private @Nullable Point backTo(Point from, long oldEnough, long sought) {
        long id = from.snapshotId;
        Place at = from.place;
        while (at.line > oldEnough) {
            Line line = read(at.line);
            if (line != null && line.jump != null && line.jump.to.place.line >= oldEnough) {
                id = line.jump.to.snapshotId;
                at = line.jump.to.place;
                continue;
            }
            if (line != null && line.parentId == Receipt.NO_SNAPSHOT) {
                return null;
            }
            // A line without a row is an unbroken run, whose snapshots name its parent for as long as they are known.
            Lineage.Landed onRun = line == null ? table.landed(id) : null;
            if (onRun != null && onRun.runParentId() == Receipt.NO_SNAPSHOT && oldEnough != Place.UNKNOWN.line) {
                return null;
            }
            id = line != null ? line.parentId : onRun != null ? onRun.runParentId() : Receipt.NO_SNAPSHOT;
            Place parent = line != null ? line.parent : placeOf(id);
            if (parent.equals(Place.UNKNOWN) || parent.serial >= at.line) {
                return sought >= at.line ? null : new Point(id, Place.UNKNOWN);
            }
            at = parent;
        }
        return new Point(id, at);
    }

    public Place placeOf(long snapshotId) {
        Lineage.Landed landed = table.landed(snapshotId);
        return landed == null ? Place.UNKNOWN : landed.place();
    }

    /** Finds or starts the line of a new snapshot that is not the child of the one that landed before it. */
    long lineFor(long serial, long parentId, Place parent) {
        byte[] currentKey = RowKind.LINE.of(table.tableId()).pack();
        byte[] current = table.rows().get(currentKey);
        if (current != null) {
            setEnd(new Unpacker(current).number(), serial - 1);
        }
        Line parents = read(parent.line);
        long line = parents != null && parents.end == parent.serial ? parent.line : serial;
        if (line == serial) {
            write(line, new Line(0, parentId, parent, jumpPast(parent.line, parents)));
        } else {
            setEnd(line, 0);
        }
        table.rows().put(currentKey, new Packer().number(line).pack());
        return line;
    }

    /** For a line that forks from this one. Two jumps of one length, and the step to the first, make a longer one. */
    private @Nullable Jump jumpPast(long id, @Nullable Line line) {
        Jump first = longestFrom(id, line);
        Jump second = first == null ? null : longestFrom(first.to.place.line, read(first.to.place.line));
        return first != null && second != null && first.forks == second.forks
                ? new Jump(1 + first.forks + second.forks, second.to)
                : null;
    }

    /** Null where a walk cannot simply go on. */
    private static @Nullable Jump longestFrom(long id, @Nullable Line line) {
        if (line == null
                || line.parentId == Receipt.NO_SNAPSHOT
                || line.parent.equals(Place.UNKNOWN)
                || line.parent.serial >= id) {
            return null;
        }
        return line.jump != null ? line.jump : new Jump(1, new Point(line.parentId, line.parent));
    }

    private void setEnd(long id, long end) {
        Line line = read(id);
        if (line != null) {
            write(id, new Line(end, line.parentId, line.parent, line.jump));
        }
    }

    private @Nullable Line read(long id) {
        byte[] row = table.rows().get(key(id));
        return row == null ? null : parse(row);
    }

    private static Line parse(byte[] row) {
        Unpacker in = new Unpacker(row);
        return new Line(
                in.number(),
                in.fixed(),
                Place.read(in),
                in.hasMore() ? new Jump(in.number(), new Point(in.fixed(), Place.read(in))) : null);
    }

    private void write(long id, Line line) {
        Packer out = new Packer().number(line.end).fixed(line.parentId);
        line.parent.write(out);
        if (line.jump != null) {
            line.jump.to.place.write(out.number(line.jump.forks).fixed(line.jump.to.snapshotId));
        }
        table.rows().put(key(id), out.pack());
    }

    private byte[] key(long id) {
        return RowKind.LINE.of(table.tableId()).number(id).pack();
    }
}
