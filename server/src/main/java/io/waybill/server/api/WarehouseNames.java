package io.waybill.server.api;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Lists;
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
 * What a client's {@code warehouse} may be. Every value means this whole catalog. A location after the first also says where the
 * client's new tables must go, so the client is told to repeat it in {@link Headers#LOCATION}.
 */
public record WarehouseNames(List<String> locations, List<String> aliases) {
    /** The clients that send the headers which {@code /v1/config} gives them. Waybill's for Java shows only as the first. */
    private static final Pattern SENDS_HEADERS = Pattern.compile("Apache-HttpClient/5|Apache Iceberg |PyIceberg[ /]");

    /** The settings that a client must take over, or a refusal. */
    Map<String, String> overridesFor(Call call) {
        String warehouse = call.query().getOrDefault("warehouse", "");
        List<String> plain = Stream.concat(locations.stream().limit(1), aliases.stream())
                .map(WarehouseNames::canonical)
                .toList();
        if (warehouse.isEmpty() || plain.contains(canonical(warehouse))) {
            return Map.of();
        }
        int index = Lists.transform(locations, WarehouseNames::canonical).indexOf(canonical(warehouse));
        if (index < 0) {
            // Otherwise a job that means another catalog would write to this one.
            throw new Rejection(
                    Problem.NO_SUCH_WAREHOUSE,
                    "This catalog is not the warehouse '%s'. Leave the client's 'warehouse' unset, or use one of %s"
                            .formatted(
                                    warehouse,
                                    Stream.concat(locations.stream(), aliases.stream())
                                            .toList()));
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

    private static String canonical(String warehouse) {
        return CharMatcher.is('/').trimTrailingFrom(Locations.canonical(warehouse));
    }
}
