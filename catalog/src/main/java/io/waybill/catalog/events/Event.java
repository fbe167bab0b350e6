package io.waybill.catalog.events;

import static java.util.Objects.requireNonNullElse;

import io.waybill.ledger.Packer;
import io.waybill.ledger.Unpacker;
import io.waybill.tables.state.Alteration;
import io.waybill.tables.state.Effect;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.jspecify.annotations.Nullable;

/**
 * What one command did to one table, view or namespace. It travels in that command, so it exists exactly if the change
 * does. It needs no row to be understood, since its table may be renamed or gone by the time it is read.
 *
 * @param renamedFrom the name that a rename took away
 */
public record Event(
        Kind kind,
        Name name,
        @Nullable Name renamedFrom,
        @Nullable String tableUuid,
        @Nullable Long snapshotId,
        @Nullable String branch,
        List<Alteration> alterations) {

    // An append's event is stored 350 million times a day, so one byte says which fields follow and in what form.
    private static final int RENAMED = 1;
    private static final int BINARY_UUID = 2;
    private static final int TEXT_UUID = 4;
    private static final int SNAPSHOT = 8;
    private static final int MAIN = 16;
    private static final int OTHER_BRANCH = 32;
    private static final int ALTERED = 64;

    private static final List<Kind> KINDS = List.of(Kind.values());

    /** Events store the position of a constant, so add new ones at the end. The first four are snapshots' operations. */
    public enum Kind {
        APPEND,
        OVERWRITE,
        REPLACE,
        DELETE,
        CREATE_TABLE,
        REGISTER_TABLE,
        UPDATE_TABLE,
        RENAME_TABLE,
        DROP_TABLE,
        UNDROP_TABLE,
        UNREGISTER_TABLE,
        CREATE_VIEW,
        REGISTER_VIEW,
        UPDATE_VIEW,
        RENAME_VIEW,
        DROP_VIEW,
        CREATE_NAMESPACE,
        UPDATE_NAMESPACE,
        DROP_NAMESPACE;

        final String operation = name().toLowerCase(Locale.ROOT).replace('_', '-');
    }

    /** @param name of a table or view, or empty for the namespace itself */
    public record Name(List<String> namespace, String name) {
        public static Name of(TableIdentifier table) {
            return new Name(List.of(table.namespace().levels()), table.name());
        }

        public void write(Packer out) {
            out.number(namespace.size());
            namespace.forEach(out::text);
            out.text(name);
        }

        public static Name read(Unpacker in) {
            String[] levels = new String[in.count()];
            Arrays.setAll(levels, _ -> in.text());
            return new Name(List.of(levels), in.text());
        }
    }

    /** Of a commit to a table that stays. */
    public static Event of(TableIdentifier table, String uuid, Effect effect) {
        String operation = requireNonNullElse(effect.operation(), Kind.UPDATE_TABLE.name());
        return of(Kind.valueOf(operation.toUpperCase(Locale.ROOT)), table, uuid, effect);
    }

    public static Event of(Kind kind, TableIdentifier table, String uuid, Effect effect) {
        return new Event(kind, Name.of(table), null, uuid, effect.snapshotId(), effect.branch(), effect.alterations());
    }

    /** @param uuid null for a view */
    public static Event of(Kind kind, TableIdentifier name, @Nullable String uuid) {
        return new Event(kind, Name.of(name), null, uuid, null, null, List.of());
    }

    public static Event of(Kind kind, Namespace namespace, List<Alteration> alterations) {
        return new Event(kind, new Name(List.of(namespace.levels()), ""), null, null, null, null, alterations);
    }

    public static Event ofRename(Kind kind, TableIdentifier from, TableIdentifier to, @Nullable String uuid) {
        return new Event(kind, Name.of(to), Name.of(from), uuid, null, null, List.of());
    }

    /** A rename as it is shown to someone who may read only one of its names. */
    Event onlyAs(Name shown) {
        return new Event(kind, shown, null, tableUuid, snapshotId, branch, alterations);
    }

    public byte[] pack() {
        UUID binary = canonical(tableUuid);
        int fields = (renamedFrom != null ? RENAMED : 0)
                | (binary != null ? BINARY_UUID : tableUuid != null ? TEXT_UUID : 0)
                | (snapshotId != null ? SNAPSHOT : 0)
                | (branch == null ? 0 : branch.equals(SnapshotRef.MAIN_BRANCH) ? MAIN : OTHER_BRANCH)
                | (alterations.isEmpty() ? 0 : ALTERED);
        Packer out = new Packer(96).tag(kind.ordinal()).tag(fields);
        name.write(out);
        if (renamedFrom != null) {
            renamedFrom.write(out);
        }
        if (binary != null) {
            out.fixed(binary.getMostSignificantBits()).fixed(binary.getLeastSignificantBits());
        } else if (tableUuid != null) {
            out.text(tableUuid);
        }
        if (snapshotId != null) {
            out.fixed(snapshotId);
        }
        if (branch != null && (fields & MAIN) == 0) {
            out.text(branch);
        }
        return (alterations.isEmpty() ? out : Alteration.write(alterations, out)).pack();
    }

    static Event read(Unpacker in) {
        Kind kind = KINDS.get(in.tag());
        int fields = in.tag();
        return new Event(
                kind,
                Name.read(in),
                (fields & RENAMED) != 0 ? Name.read(in) : null,
                (fields & BINARY_UUID) != 0
                        ? new UUID(in.fixed(), in.fixed()).toString()
                        : (fields & TEXT_UUID) != 0 ? in.text() : null,
                (fields & SNAPSHOT) != 0 ? Long.valueOf(in.fixed()) : null,
                (fields & MAIN) != 0 ? SnapshotRef.MAIN_BRANCH : (fields & OTHER_BRANCH) != 0 ? in.text() : null,
                (fields & ALTERED) != 0 ? Alteration.read(in) : List.of());
    }

    /** Null unless 16 bytes give the same text back. A registered table's UUID can be any text. */
    private static @Nullable UUID canonical(@Nullable String text) {
        try {
            UUID uuid = text == null ? null : UUID.fromString(text);
            return uuid != null && uuid.toString().equals(text) ? uuid : null;
        } catch (IllegalArgumentException _) {
            return null;
        }
    }
}
