package io.waybill.catalog.health;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.waybill.catalog.names.Names;
import io.waybill.catalog.names.Namespaces;
import io.waybill.catalog.names.Review;
import io.waybill.catalog.owner.Changed;
import io.waybill.ledger.Rows;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Predicate;
import org.apache.iceberg.catalog.Namespace;
import org.jspecify.annotations.Nullable;

/** Goes through the tables of some namespaces and of all below them, by namespace and then by name, a page at a time. */
final class NamePages {
    private final Deque<Review> left;
    private final @Nullable String only;

    NamePages(List<Review> namespaces) {
        this(namespaces, null);
    }

    private NamePages(List<Review> namespaces, @Nullable String only) {
        this.only = only;
        this.left = new ArrayDeque<>(namespaces);
    }

    /** Only the one table of a name. */
    static NamePages only(Namespace namespace, String name) {
        return new NamePages(List.of(new Review(namespace, name.getBytes(UTF_8))), name);
    }

    boolean hasNext() {
        return !left.isEmpty();
    }

    /** Those that match among about so many names. */
    List<Changed> next(Rows rows, int size, Predicate<Changed> matches) {
        List<Changed> found = new ArrayList<>();
        int[] seen = {0};
        while (hasNext() && seen[0] < size) {
            Review part = left.pop();
            byte[] next = Names.forEachTableInPage(
                    rows, part.namespace(), part.from(), only == null ? size - seen[0]++ : 1, (name, id) -> {
                        seen[0]++;
                        Changed table = new Changed(id, name);
                        if ((only == null || only.equals(name.name())) && matches.test(table)) {
                            found.add(table);
                        }
                    });
            if (only != null) {
                break;
            } else if (next != null) {
                left.push(new Review(part.namespace(), next));
            } else {
                Namespaces.childrenOf(rows, part.namespace()).reversed().forEach(child -> left.push(Review.of(child)));
            }
        }
        return found;
    }
}
