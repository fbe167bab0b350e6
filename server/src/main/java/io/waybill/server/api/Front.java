package io.waybill.server.api;

import io.waybill.protocol.WarehouseId;
import io.waybill.server.credentials.Delegation;
import io.waybill.server.http.Call;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * What one warehouse gives its clients, on the node that receives their requests.
 *
 * @param clientProperties the defaults of {@code /v1/config}
 * @param delegation null if engines bring their own keys to storage
 * @param mapped null unless some bucket has a stand-in
 */
public record Front(
        WarehouseId id,
        Map<String, String> clientProperties,
        @Nullable Delegation delegation,
        @Nullable MappedTables mapped) {
    /** Finds them. */
    public interface Finder {
        /** It does not block. The result is null if the cluster has no such warehouse. */
        CompletableFuture<@Nullable Front> of(WarehouseId id);

        /** The warehouse that a call to {@code /v1/config} names. It may block, and rejects a caller that may not use it. */
        Front askedBy(Call call);
    }
}
