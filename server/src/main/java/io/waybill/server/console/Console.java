package io.waybill.server.console;

import com.google.common.io.Resources;
import io.waybill.catalog.Reply;
import io.waybill.server.http.Route;
import io.waybill.server.http.Route.Access;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;

/** Serves the console's files. They hold no data, so anyone may have them. */
public final class Console {
    private static final String SCRIPT = "text/javascript";
    private static final String POLICY = "default-src 'self'; base-uri 'none'; form-action 'none';"
            + " frame-ancestors 'none'; require-trusted-types-for 'script'";

    private Console() {}

    public static List<Route> routes() {
        return List.of(
                redirect("GET /"),
                redirect("GET /console"),
                file("", "index.html", "text/html"),
                file("console.css", "text/css"),
                file("icon.svg", "image/svg+xml"),
                file("console.js", SCRIPT),
                file("page.js", SCRIPT),
                file("chart.js", SCRIPT),
                file("overview.js", SCRIPT),
                file("redraw.js", SCRIPT),
                file("stages.js", SCRIPT),
                file("trouble.js", SCRIPT),
                file("key.js", SCRIPT),
                file("table.js", SCRIPT),
                file("health.js", SCRIPT),
                file("upkeep.js", SCRIPT),
                file("tables.js", SCRIPT));
    }

    private static Route redirect(String endpoint) {
        return Route.of(
                endpoint, Access.ANYONE, _ -> new Reply(302, Map.of("Location", "/console/"), new byte[0], false));
    }

    private static Route file(String name, String type) {
        return file(name, name, type);
    }

    private static Route file(String path, String name, String type) {
        Map<String, String> headers = Map.of(
                "Content-Type",
                type + "; charset=utf-8",
                "Content-Security-Policy",
                POLICY,
                "Cache-Control",
                "no-cache");
        try {
            byte[] body = Resources.toByteArray(Resources.getResource(Console.class, name));
            return Route.of("GET /console/" + path, Access.ANYONE, _ -> new Reply(200, headers, body, false));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
