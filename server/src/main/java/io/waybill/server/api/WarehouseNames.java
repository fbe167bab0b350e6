package io.waybill.server.api;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import io.waybill.catalog.warehouses.WarehouseRow;
import io.waybill.protocol.Headers;
import io.waybill.protocol.Problem;
import io.waybill.server.http.Call;
import io.waybill.server.http.Rejection;
import io.waybill.tables.files.Locations;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.iceberg.rest.RESTUtil;
import org.apache.iceberg.util.LocationUtil;
import org.jspecify.annotations.Nullable;

/**
 * The values of a client's {@code warehouse} that mean the first warehouse. A location after the first also says where the
 * client's new tables must go, so the client is told to repeat it in {@link Headers#LOCATION}.
 */
public record WarehouseNames(List<String> locations, List<String> aliases) {
    /** The clients that send the headers which {@code /v1/config} gives them. Waybill's for Java shows only as the first. */
    private static final Pattern SENDS_HEADERS = Pattern.compile("Apache-HttpClient/5|Apache Iceberg |PyIceberg[ /]");

    public boolean include(String warehouse) {
        return isPlain(warehouse) || indexOf(warehouse) >= 0;
    }

    /** For a name that is no warehouse's, and a caller that may know the first one's locations. */
    public Rejection unknown(String warehouse) {
        return new Rejection(
                Problem.NO_SUCH_WAREHOUSE,
                "This catalog is not the warehouse '%s'. Leave the client's 'warehouse' unset, or use one of %s or a name from `waybill warehouse list`"
                        .formatted(
                                warehouse,
                                Stream.concat(locations.stream(), aliases.stream())
                                        .toList()));
    }

    /** The settings that a client of the first warehouse must take over, or a refusal. */
    Map<String, String> overridesFor(Call call) {
        String warehouse = call.query().getOrDefault("warehouse", "");
        if (isPlain(warehouse)) {
            return Map.of();
        }
        int index = indexOf(warehouse);
        if (index < 0) {
            throw unknown(warehouse);
        }
        if (Stream.of("User-Agent", "X-Client-Version")
                .noneMatch(name -> SENDS_HEADERS.matcher(call.header(name, "")).lookingAt())) {
            throw new Rejection(Problem.BAD_REQUEST, """
                    The catalog cannot keep this client's new tables in '%s'. Set the client's 'warehouse' to %s or leave \
                    it unset, and give each namespace its 'location'""".formatted(warehouse, locations.getFirst()));
        }
        String location = LocationUtil.stripTrailingSlash(locations.get(index));
        return Map.of("header." + Headers.LOCATION, RESTUtil.encodeString(location));
    }

    static @Nullable String locationIn(Call call) {
        String header = call.header(Headers.LOCATION);
        try {
            return header == null ? null : RESTUtil.decodeString(header);
        } catch (IllegalArgumentException _) {
            throw new Rejection(Problem.BAD_REQUEST, Headers.LOCATION + " must be URL-encoded");
        }
    }

    private boolean isPlain(String warehouse) {
        return warehouse.isEmpty()
                || Streams.concat(
                                Stream.of(WarehouseRow.FIRST),
                                locations.stream().limit(1),
                                aliases.stream())
                        .map(WarehouseNames::canonical)
                        .anyMatch(canonical(warehouse)::equals);
    }

    private int indexOf(String warehouse) {
        return Lists.transform(locations, WarehouseNames::canonical).indexOf(canonical(warehouse));
    }

    private static String canonical(String warehouse) {
        return CharMatcher.is('/').trimTrailingFrom(Locations.canonical(warehouse));
    }
}
