package io.waybill.server.credentials;

import io.waybill.protocol.WarehouseId;
import io.waybill.storage.s3.MappedBuckets;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.apache.iceberg.catalog.Namespace;
import org.jspecify.annotations.Nullable;

/**
 * A warehouse's settings for the access that it delegates.
 *
 * @param nodesKey the KMS key under which the nodes write manifests and metadata files, if any
 */
public record Terms(
        WarehouseId warehouse,
        Duration lifetime,
        NamespaceSetting roles,
        NamespaceSetting kmsKeys,
        @Nullable String nodesKey,
        MappedBuckets buckets) {
    /** The KMS keys under which the files of a namespace's tables may be encrypted. */
    List<String> usableKeys(Namespace namespace) {
        return Stream.concat(kmsKeys.along(namespace).stream(), Stream.ofNullable(nodesKey))
                .distinct()
                .toList();
    }
}
