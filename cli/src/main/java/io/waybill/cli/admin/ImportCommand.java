package io.waybill.cli.admin;

import static java.net.HttpURLConnection.HTTP_NOT_FOUND;

import com.google.common.base.Splitter;
import com.google.common.base.Throwables;
import io.waybill.cli.Failure;
import io.waybill.cli.NodeClient;
import io.waybill.cli.Terminal;
import io.waybill.client.WaybillCatalog;
import io.waybill.protocol.Headers;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.net.URI;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.apache.iceberg.CatalogProperties;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.exceptions.NoSuchNamespaceException;
import org.apache.iceberg.exceptions.RESTException;
import org.apache.iceberg.inmemory.InMemoryFileIO;
import org.apache.iceberg.rest.HTTPClient;
import org.apache.iceberg.rest.RESTCatalog;
import org.apache.iceberg.rest.RESTClient;
import org.apache.iceberg.rest.RESTUtil;
import org.apache.iceberg.rest.auth.AuthManager;
import org.apache.iceberg.rest.auth.AuthManagers;
import org.apache.iceberg.rest.auth.AuthSession;
import org.apache.iceberg.rest.responses.GetNamespaceResponse;
import org.apache.iceberg.util.JsonUtil;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "import",
        description = {
            "Register every table and view of another Iceberg REST catalog, copying no files. Run it again to resume.",
            "Stop that catalog's writers first."
        })
public final class ImportCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec = CommandSpec.create();

    @Parameters(paramLabel = "SOURCE", description = "The other catalog's URI.")
    private URI source = URI.create("");

    @Option(
            names = "--uri",
            defaultValue = Remote.DEFAULT_URI,
            description = "Waybill's nodes. Default: ${DEFAULT-VALUE}.")
    private String target = "";

    @Mixin
    private final Login login = new Login();

    @Option(names = "--namespace", paramLabel = "NAMESPACE", description = "Only this one and those in it.")
    private String namespace = "";

    @Option(
            names = "--source-property",
            paramLabel = "KEY=VALUE",
            description = "An Iceberg client property for the source, such as warehouse=sales or token=env:NAME.")
    private Map<String, String> sourceProperties = new HashMap<>();

    @Override
    public Integer call() throws IOException {
        PrintWriter out = spec.commandLine().getOut();
        try (RESTCatalog from = new RESTCatalog();
                RESTCatalog to = new WaybillCatalog()) {
            connect(from, source.toString(), sourceProperties);
            connect(to, target, login.clientProperties());
            var before = new InheritedRetention(from, () -> propertiesOfSource(from.properties()));
            var after = new InheritedRetention(to, this::propertiesOfTarget);
            // Iceberg's protocol has no inheritance, so only a source that is Waybill is asked.
            boolean inherits = from.properties().containsKey("header." + Headers.CLIENT);
            var work = new Import(
                    from,
                    to,
                    inherits ? (place, table) -> before.requireKeptBy(after, place, table) : (_, _) -> {},
                    out,
                    spec.commandLine().getErr());
            List<String> levels = namespace.isEmpty() ? List.of() : Names.levels(namespace);
            return work.run(Namespace.of(levels.toArray(String[]::new))) ? ExitCode.OK : ExitCode.SOFTWARE;
        } catch (RESTException | NoSuchNamespaceException e) {
            throw new Failure(
                    "The import stopped, and can be run again: " + Terminal.safe(String.valueOf(e.getMessage())), e);
        }
    }

    /** A release that lacks the route has none. */
    private static Map<String, String> propertiesOfSource(Map<String, String> settings) {
        try (AuthManager auth = AuthManagers.loadAuthManager("import", settings);
                RESTClient http = HTTPClient.builder(settings)
                        .uri(settings.get(CatalogProperties.URI))
                        .withHeaders(RESTUtil.configHeaders(settings))
                        .build();
                AuthSession session = auth.catalogSession(http, settings)) {
            GetNamespaceResponse reply = http.withAuthSession(session)
                    .get("v1/catalog", GetNamespaceResponse.class, Map.of(), error -> {
                        throw error.code() == HTTP_NOT_FOUND
                                ? new UnsupportedOperationException()
                                : new Failure("Cannot read the source's catalog properties: " + error.message());
                    });
            return reply == null ? Map.of() : reply.properties();
        } catch (UnsupportedOperationException _) {
            return Map.of();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Map<String, String> propertiesOfTarget() {
        List<URI> nodes = Splitter.on(',')
                .trimResults()
                .splitToStream(target)
                .map(URI::create)
                .toList();
        NodeClient client = login.apply(new NodeClient(nodes, Duration.ofSeconds(30)));
        return JsonUtil.getStringMap("properties", client.get("/v1/catalog"));
    }

    private static void connect(RESTCatalog catalog, String uri, Map<String, String> given) {
        Map<String, String> properties = new HashMap<>(Map.of(
                CatalogProperties.URI,
                uri,
                // Only the nodes read files, so this command needs no access to storage.
                CatalogProperties.FILE_IO_IMPL,
                InMemoryFileIO.class.getName(),
                // Without this, Iceberg's client finds no views in a catalog that does not list its endpoints.
                "view-endpoints-supported",
                "true",
                "rest.client.socket-timeout-ms",
                "120000"));
        properties.putAll(given);
        try {
            catalog.initialize("import", properties);
        } catch (RuntimeException e) {
            throw new Failure(
                    "Cannot use the catalog at " + uri + ": "
                            + Throwables.getRootCause(e).getMessage(),
                    e);
        }
    }
}
