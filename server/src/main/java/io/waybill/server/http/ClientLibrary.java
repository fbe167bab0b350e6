package io.waybill.server.http;

import io.vertx.core.MultiMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Names the Iceberg library that sent a request, in one spelling whichever header shows it. Libraries have used
 * {@code X-Client-Version}, and the specification now asks for the last product of {@code User-Agent}.
 */
public final class ClientLibrary {
    public static final String JAVA = "Apache Iceberg";

    public static final String PYTHON = "PyIceberg/";
    private static final Pattern LAST_PRODUCT =
            Pattern.compile("(?:[^\\s(]++ ){0,8}(pyiceberg|iceberg-[a-z]++)/([^\\s(]++)(?: \\(.*)?");

    private ClientLibrary() {}

    public static @Nullable String of(MultiMap headers) {
        String agent = headers.get("User-Agent");
        String stated = headers.get("X-Client-Version");
        if (agent == null || (stated != null && stated.startsWith(JAVA))) {
            return stated;
        } else if (agent.startsWith(PYTHON)) { // Before 0.11 its other header has only the protocol's version.
            return agent;
        } else if (!agent.contains("iceberg")) {
            return stated;
        }
        Matcher product = LAST_PRODUCT.matcher(agent);
        if (!product.matches()) {
            return stated;
        }
        return switch (product.group(1)) {
            case "pyiceberg" -> PYTHON + product.group(2);
            case "iceberg-java" -> stated == null ? JAVA + " " + product.group(2) : stated;
            default -> product.group(1) + "/" + product.group(2);
        };
    }
}
