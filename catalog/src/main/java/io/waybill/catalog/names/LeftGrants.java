package io.waybill.catalog.names;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import io.waybill.catalog.Caller;
import io.waybill.catalog.keys.Transaction;
import io.waybill.ledger.Condition;
import io.waybill.ledger.Edit;
import io.waybill.ledger.Packer;
import io.waybill.ledger.Unpacker;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.jspecify.annotations.Nullable;

/**
 * The grants that a table, view or namespace left on its name when it was renamed, dropped or unregistered. They were meant
 * for it, so no other gets the name while they last, unless it is swapped in.
 */
public record LeftGrants(Transaction transaction, Name name) {
    /** On the reply by which the catalog hands a change back, so that its node ends the grants and sends it again. */
    public static final String IN_THE_WAY = "Waybill-Left-Grants";

    /** @param table empty for the namespace's own name */
    public record Name(Namespace namespace, String table) {
        private byte[] key() {
            return table.isEmpty() ? Names.key(namespace) : Names.key(TableIdentifier.of(namespace, table));
        }

        private byte[] grantKey(String holder) {
            return GrantKeys.of(holder, List.of(namespace.levels()), table);
        }

        @Override
        public String toString() {
            return table.isEmpty() ? "namespace " + namespace : namespace + "." + table;
        }
    }

    /** A command cannot end them itself: nodes go by their copies for a second more, and would open the new table. */
    public static final class InTheWay extends RuntimeException {
        private static final long serialVersionUID = 1;

        private InTheWay(Name name) {
            super("The grants of an earlier " + name + " must end first", null, false, false);
        }
    }

    /** The mark on one holder's grant, which may have ended since. */
    public record Mark(Name name, String holder, String uuid) {
        public byte[] key() {
            return keyOf(name, holder);
        }

        public byte[] grantKey() {
            return name.grantKey(holder);
        }

        public boolean isStillIn(Transaction transaction) {
            return Arrays.equals(transaction.get(key()), rowOf(uuid));
        }
    }

    public LeftGrants(Transaction transaction, TableIdentifier name) {
        this(transaction, new Name(name.namespace(), name.name()));
    }

    LeftGrants(Transaction transaction, Namespace namespace) {
        this(transaction, new Name(namespace, ""));
    }

    public static byte[] keyOf(Name name, String holder) {
        return prefix(name).raw(holder.getBytes(UTF_8)).pack();
    }

    /** A rename is the second half of a swap if it stays in its namespace, and its principal freed the name in the last day. */
    public static void rename(
            Transaction transaction, TableIdentifier from, TableIdentifier to, @Nullable String uuid, Caller caller) {
        new LeftGrants(transaction, from).leave(uuid, caller);
        LeftGrants found = new LeftGrants(transaction, to);
        if (from.namespace().equals(to.namespace())
                && Arrays.equals(
                        transaction.uncheckedRows().note(prefix(found.name).pack()),
                        rowOf(caller.principal().id()))) {
            found.marks().forEach(mark -> transaction.delete(mark.key()));
        } else {
            found.admit(uuid);
        }
    }

    /** Marks the name's grants, as it becomes free. The UUID is null only if the transaction is already stale. */
    public void leave(@Nullable String uuid, Caller caller) {
        if (mark(requireNonNullElse(uuid, ""))) {
            transaction.edit(List.of(
                    new Edit.Note(prefix(name).pack(), rowOf(caller.principal().id()))));
        }
    }

    /** The same for a namespace, which has no UUID and is never swapped. */
    void leave() {
        var _ = mark("");
    }

    /** Returns false if the cluster has never had a rule. */
    private boolean mark(String uuid) {
        if (transaction.get(GrantKeys.version()) == null) {
            return false;
        }

        for (String holder : GrantKeys.holders(transaction.uncheckedRows())) {
            if (transaction.uncheckedRows().get(name.grantKey(holder)) != null) {
                transaction.put(keyOf(name, holder), rowOf(uuid));
            }
        }
        return true;
    }

    /**
     * Lets a table, view or namespace take the free name. It is a change's last check, so that a refused one ends no grant.
     *
     * @throws InTheWay if another's grants would open it
     */
    public void admit(@Nullable String uuid) {
        for (Mark mark : marks()) {
            if (!mark.uuid.equalsIgnoreCase(uuid) && !isOwn(mark, transaction.principal())) {
                if (!transaction.principal().isEmpty()) {
                    throw new InTheWay(name);
                }
                // Authentication has been turned off, so no node has a copy, and none would end them.
                transaction.delete(mark.grantKey());
            }
            transaction.delete(mark.key());
        }
    }

    /** Those that must end before a principal uses the name again. */
    public List<Mark> inTheWayOf(String principal) {
        return transaction.exists(name.key())
                ? List.of()
                : marks().stream().filter(mark -> !isOwn(mark, principal)).toList();
    }

    /** Whoever brings the next table keeps its own grant, and the group's on which its change rests. */
    private boolean isOwn(Mark mark, String principal) {
        byte[] grant = mark.grantKey();
        return mark.holder.equals(principal)
                || transaction.conditions().stream()
                        .anyMatch(it -> it instanceof Condition.StartsWith basis && Arrays.equals(basis.key(), grant));
    }

    private List<Mark> marks() {
        List<Mark> marks = new ArrayList<>();
        byte[] start = prefix(name).pack();
        if (transaction.hasRowsUnder(prefix(name))) {
            transaction.uncheckedRows().scan(start, prefix(name).packEnd(), (key, row) -> {
                transaction.require(new Condition.StartsWith(key, row));
                String holder = new String(key, start.length, key.length - start.length, UTF_8);
                return marks.add(new Mark(name, holder, new Unpacker(row).text()));
            });
        }
        return marks;
    }

    private static byte[] rowOf(String text) {
        return new Packer().text(text).pack();
    }

    private static Packer prefix(Name name) {
        return Names.write(name.namespace, new Packer().tag('A').tag('l')).text(name.table);
    }
}
