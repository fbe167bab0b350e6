package io.waybill.catalog;

import io.waybill.ledger.Condition;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.iceberg.catalog.TableIdentifier;
import org.jspecify.annotations.Nullable;

/**
 * What a principal's grants say about one request.
 *
 * @param basis the rules that allowed a change, which lands only if they still hold
 * @param confined whether the files that it names must lie in the table's own territory
 * @param denial why the grants forbid a change; the refusal is recorded unless the key is already decided
 * @param readable whether the principal may read what the request names
 * @param visible the only names that a listing may show, or the only parents that a new namespace may bring with it; null
 *     for all
 * @param provisos what the catalog must still check, by the {@linkplain #pathOf path} of each table or view on which the
 *     principal's grant is not enough by itself
 */
public record Clearance(
        List<Condition.StartsWith> basis,
        boolean confined,
        @Nullable String denial,
        boolean readable,
        @Nullable Set<String> visible,
        Map<List<String>, Proviso> provisos) {
    public static final Clearance FULL = new Clearance(List.of(), false, null, true, null);

    /** What must be true of a change for a lesser grant to allow it. These names go between nodes. */
    public enum Proviso {
        ONLY_APPENDS,
        IS_CREATOR,
        /** That of a writer who is no admin. The others imply it. */
        KEEPS_PROTECTION
    }

    public Clearance(
            List<Condition.StartsWith> basis,
            boolean confined,
            @Nullable String denial,
            boolean readable,
            @Nullable Set<String> visible) {
        this(basis, confined, denial, readable, visible, Map.of());
    }

    /** A namespace's levels and then a name. Unlike an identifier, it can hold a name that is not valid. */
    public static List<String> pathOf(List<String> namespace, String name) {
        return Stream.concat(namespace.stream(), Stream.of(name)).toList();
    }

    public boolean demands(Proviso proviso, TableIdentifier name) {
        return !provisos.isEmpty()
                && provisos.get(pathOf(List.of(name.namespace().levels()), name.name())) == proviso;
    }

    /** For a table that a standard commit, a publication, a create or a rename names. */
    public boolean administers(TableIdentifier name) {
        return provisos.isEmpty()
                || !provisos.containsKey(pathOf(List.of(name.namespace().levels()), name.name()));
    }

    public boolean shows(String name) {
        return visible == null || visible.contains(name);
    }
}
