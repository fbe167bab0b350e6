package io.waybill.client;

import static java.util.Objects.requireNonNull;

import io.waybill.client.transport.Login;
import io.waybill.client.transport.RestAdapter;
import io.waybill.client.transport.RetryPolicy;
import io.waybill.client.transport.Sender;
import io.waybill.client.transport.Transport;
import io.waybill.protocol.Headers;
import java.io.Closeable;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.apache.iceberg.CatalogProperties;
import org.apache.iceberg.CatalogUtil;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.io.CloseableGroup;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.ResolvingFileIO;
import org.apache.iceberg.metrics.LoggingMetricsReporter;
import org.apache.iceberg.metrics.MetricsReporter;
import org.apache.iceberg.rest.RESTClient;
import org.apache.iceberg.rest.RESTUtil;
import org.apache.iceberg.rest.ResourcePaths;
import org.apache.iceberg.rest.auth.AuthManager;
import org.apache.iceberg.rest.auth.AuthManagers;
import org.apache.iceberg.rest.auth.AuthSession;
import org.apache.iceberg.util.EnvironmentUtil;
import org.jspecify.annotations.Nullable;

/** Builds and owns a catalog's parts. Iceberg configures a catalog after constructing it, so they come in stages. */
final class Wiring implements Function<Map<String, String>, RESTClient>, Closeable {
    static final String DELETE_ENABLED = "s3.delete-enabled";

    private record Ready(
            Sender sender, BuiltRequests requests, ResourcePaths paths, Function<TableIdentifier, FileIO> io) {}

    // What an application may supply. It stays the application's to close.
    @Nullable
    Connection connection;

    @Nullable
    Function<TableIdentifier, FileIO> io;

    @Nullable
    RetryPolicy retries;

    @Nullable
    Object hadoopConf;

    UnaryOperator<Transport> decorator = UnaryOperator.identity();

    private final CloseableGroup owned = new CloseableGroup();
    private final Login login = new Login();
    private final MetadataFiles files = new MetadataFiles();
    private MetricsReporter reporter = LoggingMetricsReporter.instance();
    private @Nullable Ready ready;
    /** Gives the FileIO for a managed table. A delegated one is already set up so, and an application's is left as it is. */
    private UnaryOperator<FileIO> withoutDeletion = UnaryOperator.identity();

    Wiring() {
        IcebergRelease.requireTested();
    }

    /** The first stage. Returns the properties as Iceberg's catalog needs them, with a single address. */
    Map<String, String> connect(Map<String, String> given) {
        Map<String, String> properties = new HashMap<>(EnvironmentUtil.resolveAll(given));
        if (connection == null) {
            connection = Connection.open(properties);
            owned.addCloseable(connection);
        }
        properties.put(CatalogProperties.URI, connection.nodes.seeds().get(0).toString());
        // The catalog does nothing with reports, and sending them takes a thread and a request a commit.
        properties.put("rest-metrics-reporting-enabled", "false");
        // Iceberg keeps its reporter private, so it gets none, and ours is the only instance.
        reporter = CatalogUtil.loadMetricsReporter(properties);
        owned.addCloseable(reporter);
        properties.remove(CatalogProperties.METRICS_REPORTER_IMPL);
        return properties;
    }

    @Override
    public RESTClient apply(Map<String, String> properties) {
        return new RestAdapter(newSender(properties));
    }

    /** The last stage, with the catalog's own settings merged in. Iceberg keeps its session private, so we open one. */
    void finish(String name, Map<String, String> properties) {
        Sender anonymous = newSender(properties);
        AuthManager manager = AuthManagers.loadAuthManager(name, properties);
        owned.addCloseable(manager);
        AuthSession session = manager.catalogSession(new RestAdapter(anonymous), properties);
        owned.addCloseable(session);
        login.configure(name, new RestAdapter(anonymous), properties);
        owned.addCloseable(login);
        var paths = ResourcePaths.forCatalogProperties(properties);
        Sender sender = anonymous.with(session);
        ready = new Ready(
                sender, new BuiltRequests(sender), paths, io != null ? io : storage(sender, paths, properties));
    }

    private Function<TableIdentifier, FileIO> storage(
            Sender sender, ResourcePaths paths, Map<String, String> properties) {
        if (!DelegatedStorage.isWanted(properties)) {
            Map<String, String> keeping = new HashMap<>(properties);
            keeping.put(DELETE_ENABLED, "false");
            Supplier<FileIO> ofManaged = new Lazy<>(() -> open(keeping));
            FileIO ofOthers = open(properties);
            withoutDeletion = usual -> ofManaged.get();
            return table -> ofOthers;
        }
        DelegatedStorage delegated = new DelegatedStorage(sender, paths, properties, hadoopConf);
        owned.addCloseable(delegated);
        return delegated;
    }

    /** It opens no connection until it is used. */
    private FileIO open(Map<String, String> properties) {
        String type = properties.getOrDefault(CatalogProperties.FILE_IO_IMPL, ResolvingFileIO.class.getName());
        FileIO own = CatalogUtil.loadFileIO(type, properties, hadoopConf);
        owned.addCloseable(own);
        return own;
    }

    static boolean forbidsDeletion(FileIO io) {
        try {
            return "false".equals(io.properties().get(DELETE_ENABLED));
        } catch (UnsupportedOperationException hasNoProperties) {
            return false;
        }
    }

    Sender sender() {
        return ready().sender();
    }

    BuiltRequests requests() {
        return ready().requests();
    }

    ResourcePaths paths() {
        return ready().paths();
    }

    MetricsReporter reporter() {
        return reporter;
    }

    /** Its access to storage is asked for first, so it starts again if another table has taken the name meanwhile. */
    WaybillTable load(String fullName, TableIdentifier name) {
        FileIO access = ready().io().apply(name);
        RemoteTable remote = remote(name, Version.NONE, access);
        WaybillTable table = new WaybillTable(remote, null, fullName, reporter);
        table.refresh();
        return ready().io() instanceof DelegatedStorage && DelegatedStorage.isAnothers(access, remote.uuid())
                ? load(fullName, name)
                : table;
    }

    WaybillTable table(String fullName, TableIdentifier name, Version held) {
        return new WaybillTable(remote(name, held, ioOf(name, held.uuid())), null, fullName, reporter);
    }

    /** A table at the version that a full answer describes. */
    WaybillTable table(String fullName, TableIdentifier name, Changes loaded) {
        RemoteTable remote = remote(
                name, Version.NONE, ioOf(name, loaded.head.path("table-uuid").textValue()));
        remote.beginAt(loaded);
        return new WaybillTable(remote, null, fullName, reporter);
    }

    private FileIO ioOf(TableIdentifier name, @Nullable String uuid) {
        return ready().io() instanceof DelegatedStorage delegated
                ? delegated.of(name, uuid)
                : ready().io().apply(name);
    }

    private RemoteTable remote(TableIdentifier name, Version held, FileIO access) {
        return new RemoteTable(
                name,
                paths(),
                sender(),
                access,
                withoutDeletion,
                requests(),
                requireNonNull(connection).versions,
                files,
                held);
    }

    @Override
    public void close() throws IOException {
        owned.close();
    }

    private Sender newSender(Map<String, String> properties) {
        Connection shared = requireNonNull(connection);
        Map<String, String> headers = new HashMap<>(RESTUtil.configHeaders(properties));
        // Waybill's own endpoints go by it, also where an application has set the prefix and no warehouse.
        headers.computeIfAbsent(Headers.PREFIX, name -> properties.get("prefix"));
        return new Sender(
                shared.nodes,
                decorator.apply(shared.http),
                retries != null ? retries : RetryPolicy.of(properties),
                headers,
                AuthSession.EMPTY,
                login);
    }

    private Ready ready() {
        return requireNonNull(ready, "The catalog has not been initialized");
    }
}
