package io.waybill.catalog.names;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import io.waybill.catalog.keys.Transaction;
import io.waybill.ledger.Condition;
import io.waybill.ledger.Edit;
import io.waybill.ledger.KeyTag;
import io.waybill.ledger.Packer;
import io.waybill.ledger.Unpacker;
import io.waybill.tables.files.Locations;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.apache.iceberg.catalog.TableIdentifier;

/** A row of the index that tells {@link Overlaps} where views have their current metadata files. */
public record ViewDirectory(TableIdentifier view, String directory) {
    public static ViewDirectory ofFile(TableIdentifier view, String file) {
        return new ViewDirectory(view, Homes.canonical(Locations.directoryOf(file)));
    }

    public byte[] key() {
        return below(directory).tag(0).raw(Names.key(view)).pack();
    }

    public Edit entry() {
        return new Edit.Put(
                key(), Names.write(view, new Packer()).text(directory).pack());
    }

    /** Whether a wanted view is in or below a directory. The answer becomes a condition of the transaction. */
    static boolean anyInside(Transaction transaction, String directory, Predicate<ViewDirectory> wanted) {
        byte[] from = below(directory).pack();
        byte[] end = below(directory).packEnd();
        while (true) {
            List<byte[]> next = new ArrayList<>();
            transaction.uncheckedRows().scan(from, end, (_, row) -> !next.add(row));
            if (next.isEmpty()) {
                transaction.require(new Condition.Empty(from, end));
                return false;
            }
            Unpacker in = new Unpacker(next.getFirst());
            ViewDirectory found = new ViewDirectory(Names.read(in), in.text());
            if (wanted.test(found) && found.isLive(transaction)) {
                return true;
            }
            transaction.require(new Condition.Empty(from, found.key()));
            from = Bytes.concat(found.key(), new byte[1]);
        }
    }

    private static Packer below(String directory) {
        return KeyTag.VIEW_DIRECTORY.key().raw((directory + "/").getBytes(UTF_8));
    }

    /** A node of an earlier release leaves the row behind when it drops the view. */
    private boolean isLive(Transaction transaction) {
        byte[] key = Names.key(view);
        byte[] row = transaction.uncheckedRows().get(key);
        transaction.require(
                row == null ? new Condition.Absent(key) : new Condition.StartsWith(key, new byte[] {row[0]}));
        return row != null && Names.kindOf(row) == Names.Kind.VIEW && transaction.exists(key());
    }
}
