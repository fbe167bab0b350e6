package io.waybill.cli.admin;

import com.google.common.base.Joiner;
import com.google.common.base.Suppliers;
import io.waybill.cli.Failure;
import io.waybill.tables.state.ShownProperties;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.catalog.Namespace;

/** What one catalog's tables inherit about how long their history and files are kept. No metadata file shows it. */
final class InheritedRetention {
    private static final Pattern RETENTION =
            Pattern.compile("gc\\.enabled|history\\.expire\\..*|waybill\\.(expire|managed|profile)(\\..*)?");

    private final Function<Namespace, Map<String, String>> ofNamespace;
    private final Supplier<Map<String, String>> ofCatalog;
    private final Map<Namespace, Map<String, String>> byNamespace = new ConcurrentHashMap<>();

    /** @param ofCatalog reads the properties of the whole catalog */
    InheritedRetention(Function<Namespace, Map<String, String>> ofNamespace, Supplier<Map<String, String>> ofCatalog) {
        this.ofNamespace = ofNamespace;
        this.ofCatalog = Suppliers.memoize(ofCatalog::get);
    }

    /** Fails a table that would lose any. Setting them in the target is the operator's choice, since other tables inherit too. */
    void requireKeptBy(InheritedRetention target, Namespace namespace, Namespace inTarget, TableMetadata table) {
        Map<String, String> lost = new TreeMap<>(in(namespace));
        lost.keySet().removeAll(ShownProperties.ownOf(table).keySet());
        lost.entrySet()
                .removeIf(
                        it -> it.getValue().equalsIgnoreCase(target.in(inTarget).get(it.getKey())));
        if (!lost.isEmpty()) {
            throw new Failure("In the source it inherits %s, and in Waybill it would not."
                            .formatted(
                                    Joiner.on(", ").withKeyValueSeparator("=").join(lost))
                    + " Set the same with 'waybill properties --namespace " + inTarget + "', and import again.");
        }
    }

    private Map<String, String> in(Namespace namespace) {
        return byNamespace.computeIfAbsent(namespace, _ -> {
            Map<String, String> properties = new HashMap<>(ofCatalog.get());
            for (int depth = 1; depth <= namespace.length(); depth++) {
                properties.putAll(ofNamespace.apply(Namespace.of(Arrays.copyOf(namespace.levels(), depth))));
            }
            properties.keySet().removeIf(RETENTION.asMatchPredicate().negate());
            return properties;
        });
    }
}
