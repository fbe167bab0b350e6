package io.waybill.server.credentials;

import com.google.common.collect.Iterables;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.apache.iceberg.catalog.Namespace;
import org.jspecify.annotations.Nullable;

/** A setting of the node that a namespace may have its own value of. The empty namespace holds the default. */
public record NamespaceSetting(Map<List<String>, String> values) {
    /** The values of a namespace and those around it, the nearest first. */
    List<String> along(Namespace namespace) {
        List<String> levels = List.of(namespace.levels());
        return IntStream.rangeClosed(0, levels.size())
                .mapToObj(depth -> values.get(levels.subList(0, depth)))
                .filter(Objects::nonNull)
                .toList()
                .reversed();
    }

    @Nullable
    String of(Namespace namespace) {
        return Iterables.getFirst(along(namespace), null);
    }
}
