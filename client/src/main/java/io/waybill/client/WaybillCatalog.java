package io.waybill.client;

import static java.util.Comparator.comparing;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import io.waybill.client.transport.Call;
import io.waybill.client.transport.RetryPolicy;
import io.waybill.client.transport.Sender;
import io.waybill.client.transport.Transport;
import io.waybill.protocol.Finding;
import io.waybill.protocol.Ownership;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.BaseTransaction;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.MetadataTableType;
import org.apache.iceberg.MetadataTableUtils;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.Transaction;
import org.apache.iceberg.catalog.LoadContext;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableCommit;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.catalog.TableIdentifierParser;
import org.apache.iceberg.exceptions.NoSuchTableException;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.rest.ErrorHandlers;
import org.apache.iceberg.rest.RESTCatalog;
import org.apache.iceberg.rest.requests.UpdateTableRequest;
import org.jspecify.annotations.Nullable;

/**
 * An Iceberg catalog for a Waybill cluster. Engines name it as {@code catalog-impl}, with one or more nodes in {@code
 * uri}. It is safe for many threads.
 */
public final class WaybillCatalog extends RESTCatalog {
    private final Wiring wiring;

    public WaybillCatalog() {
        this(new Wiring());
    }

    private WaybillCatalog(Wiring wiring) {
        super(wiring);
        this.wiring = wiring;
    }

    /** For applications that share parts between catalogs, or bring their own. */
    public static Builder builder() {
        return new Builder();
    }

    /** Loads a table that is not a metadata table, as the type that takes keys. */
    public WaybillTable table(TableIdentifier name) {
        Table table = loadTable(name);
        if (table instanceof WaybillTable ours) {
            return ours;
        }
        throw new IllegalArgumentException(name + " is a metadata table");
    }

    /** Loads up to 100 tables as they all were at one moment, so that they show all of a transaction or none of it. */
    public LoadedTables loadTables(List<TableIdentifier> names) {
        String body =
                names.stream().map(TableIdentifierParser::toJson).collect(joining(",", "{\"identifiers\":[", "]}"));
        JsonNode answer = sender().send(Call.post("v1/tables/load?max-snapshots=" + Version.LONG_HISTORY, body, null))
                .orThrow(ErrorHandlers.tableErrorHandler())
                .json();
        List<WaybillTable> tables = new ArrayList<>();
        for (TableIdentifier name : names) {
            Changes version = Changes.of(answer.required("tables").required(tables.size()));
            tables.add(wiring.table(name() + "." + name, name, version));
        }
        return new LoadedTables(List.copyOf(tables), answer.path("cursor").asText());
    }

    /** The changes to all that the caller may read. */
    public Events events() {
        return new Events(sender(), "");
    }

    /**
     * What became of the commit with this key, whichever of its attempts was the last. If those so far were refused, it
     * first makes sure that no other is on its way, which stops a process that is still retrying.
     */
    public Outcome outcome(UUID key) {
        return Commit.resume(key).outcome(wiring.sender());
    }

    /** The tables in or below a namespace that have one of some findings, worst first. The empty namespace holds all. */
    public List<TableIdentifier> tablesWith(Set<Finding> findings, Namespace namespace) {
        return findings.isEmpty() ? List.of() : Ranking.read(wiring.sender(), findings, namespace);
    }

    /** The tables in or below a namespace that ask for upkeep and have work for it, worst first. */
    public List<TableIdentifier> tablesDueForUpkeep(Namespace namespace) {
        return Ranking.read(wiring.sender(), Ranking.DUE, namespace);
    }

    /** The warehouses of the cluster that have such tables, among those in which the caller has a grant. */
    public List<String> warehousesDueForUpkeep(Namespace namespace) {
        return Ranking.warehousesDue(wiring.sender(), namespace);
    }

    /** For pausing a table's upkeep, or doing it. It sends nothing yet. */
    public TableUpkeep upkeep(TableIdentifier name) {
        return new TableUpkeep(wiring.sender(), wiring.paths(), name);
    }

    /** Changes several tables, all or none, under a commit's key. */
    public void commitTransaction(Commit commit, List<TableCommit> changes) {
        commitAll(commit, changes);
    }

    private void commitAll(@Nullable Commit given, List<TableCommit> changes) {
        List<UpdateTableRequest> requests = changes.stream()
                .map(change -> UpdateTableRequest.create(change.identifier(), change.requirements(), change.updates()))
                .map(StagedUpdates::assertingRemovals)
                .toList();
        List<Long> added = Operations.snapshotsAddedBy(requests);
        wiring.requests().run(StagedUpdates.commitOf(given, requests), requests, commit -> {
            commit.requireRoomForWriter(added);
            Call call = Operations.transaction(wiring.paths(), commit, requests).rebasing(false);
            commit.send(wiring.sender(), call, answer -> Outcome.ofHeaders(answer, added));
        });
    }

    /** Fast-forwards main to a branch in several tables, all or none. One whose main has the branch's head already stays as it is. */
    public void publish(String branch, List<TableIdentifier> tables) {
        publish(Commit.implicit(), branch, tables, Map.of());
    }

    /**
     * The same under a commit's key.
     *
     * @param audited for any of the tables, the snapshot that its branch must still be at
     */
    public void publish(
            Commit commit, String branch, List<TableIdentifier> tables, Map<TableIdentifier, Long> audited) {
        if (tables.isEmpty() || !Set.copyOf(tables).containsAll(audited.keySet())) {
            throw new IllegalArgumentException(
                    "Name one or more tables to publish, and audited snapshots only of those");
        }
        commit.requireRoomForWriter(List.of());
        ObjectNode body = JsonNodeFactory.instance.objectNode().put("branch", branch);
        ArrayNode parts = body.putArray("table-changes");
        // The tables may come from a set, and a rerun must send the same request.
        tables.stream()
                .sorted(comparing(TableIdentifier::toString))
                .forEach(table -> parts.addObject()
                        .putRawValue("identifier", new RawValue(TableIdentifierParser.toJson(table)))
                        .put("snapshot-id", audited.get(table)));
        Call call = Call.post(
                "v1/transactions/publish", body.toString(), tables.size() > 1 ? Ownership.TRANSACTIONS : tables.get(0));
        commit.run(
                sender(),
                Intent.ofRequest(List.of(), digests -> digests.addSetting("", "publish", body.toString())),
                () -> commit.send(sender(), call, answer -> Outcome.ofHeaders(answer, List.of())));
    }

    /** Commits several tables' {@code newAppend()}s, all or none, in one request and with no load. */
    public void commitAppends(Commit commit, List<AppendFiles> appends) {
        if (appends.isEmpty() || !appends.stream().allMatch(it -> it instanceof Append ours && ours.canJoin(commit))) {
            throw new IllegalArgumentException("A transaction takes one or more newAppend()s of Waybill's tables,"
                    + " with no validator, staging, manifests or Commit of their own");
        }
        Appender.appendAll(
                wiring.sender(),
                wiring.paths(),
                commit,
                appends.stream().map(Append.class::cast).toList());
    }

    @Override
    public void commitTransaction(List<TableCommit> changes) {
        commitAll(null, changes);
    }

    @Override
    public void commitTransaction(TableCommit... changes) {
        commitTransaction(List.of(changes));
    }

    @Override
    public void initialize(String name, Map<String, String> properties) {
        super.initialize(name, wiring.connect(properties));
        wiring.finish(name, properties());
    }

    @Override
    public void setConf(Object conf) {
        super.setConf(conf);
        wiring.hadoopConf = conf;
    }

    @Override
    public void close() throws IOException {
        try (wiring) {
            super.close();
        }
    }

    // Iceberg's catalog does the rest, except that every table it would hand out is ours. Each overload is named,
    // because they call each other only inside a private delegate.

    @Override
    public Table loadTable(TableIdentifier name) {
        try {
            return load(name);
        } catch (NoSuchTableException missing) {
            MetadataTableType type = MetadataTableType.from(name.name());
            if (type == null || name.namespace().length() < 2) {
                throw missing;
            }
            TableIdentifier base = TableIdentifier.of(name.namespace().levels());
            return MetadataTableUtils.createMetadataTableInstance(load(base), type);
        }
    }

    @Override
    public Table loadTable(TableIdentifier name, LoadContext context) {
        return loadTable(name);
    }

    @Override
    public TableBuilder buildTable(TableIdentifier name, Schema schema) {
        return Intercepted.of(TableBuilder.class, super.buildTable(name, schema), (method, arguments, proceed) -> {
            Object result = proceed.get();
            if (result instanceof Transaction open) {
                return adopt(open);
            }
            return result instanceof Table created ? adopt(name, created) : result;
        });
    }

    @Override
    public Table createTable(TableIdentifier name, Schema schema) {
        return adopt(name, super.createTable(name, schema));
    }

    @Override
    public Table createTable(TableIdentifier name, Schema schema, PartitionSpec spec) {
        return adopt(name, super.createTable(name, schema, spec));
    }

    @Override
    public Table createTable(TableIdentifier name, Schema schema, PartitionSpec spec, Map<String, String> properties) {
        return adopt(name, super.createTable(name, schema, spec, properties));
    }

    @Override
    public Table createTable(
            TableIdentifier name, Schema schema, PartitionSpec spec, String location, Map<String, String> properties) {
        return adopt(name, super.createTable(name, schema, spec, location, properties));
    }

    @Override
    public Transaction newCreateTableTransaction(TableIdentifier name, Schema schema) {
        return adopt(super.newCreateTableTransaction(name, schema));
    }

    @Override
    public Transaction newCreateTableTransaction(TableIdentifier name, Schema schema, PartitionSpec spec) {
        return adopt(super.newCreateTableTransaction(name, schema, spec));
    }

    @Override
    public Transaction newCreateTableTransaction(
            TableIdentifier name, Schema schema, PartitionSpec spec, Map<String, String> properties) {
        return adopt(super.newCreateTableTransaction(name, schema, spec, properties));
    }

    @Override
    public Transaction newCreateTableTransaction(
            TableIdentifier name, Schema schema, PartitionSpec spec, String location, Map<String, String> properties) {
        return adopt(super.newCreateTableTransaction(name, schema, spec, location, properties));
    }

    @Override
    public Transaction newReplaceTableTransaction(TableIdentifier name, Schema schema, boolean orCreate) {
        return adopt(super.newReplaceTableTransaction(name, schema, orCreate));
    }

    @Override
    public Transaction newReplaceTableTransaction(
            TableIdentifier name, Schema schema, PartitionSpec spec, boolean orCreate) {
        return adopt(super.newReplaceTableTransaction(name, schema, spec, orCreate));
    }

    @Override
    public Transaction newReplaceTableTransaction(
            TableIdentifier name, Schema schema, PartitionSpec spec, Map<String, String> properties, boolean orCreate) {
        return adopt(super.newReplaceTableTransaction(name, schema, spec, properties, orCreate));
    }

    @Override
    public Transaction newReplaceTableTransaction(
            TableIdentifier name,
            Schema schema,
            PartitionSpec spec,
            String location,
            Map<String, String> properties,
            boolean orCreate) {
        return adopt(super.newReplaceTableTransaction(name, schema, spec, location, properties, orCreate));
    }

    @Override
    public Table registerTable(TableIdentifier name, String metadataFile) {
        return adopt(name, super.registerTable(name, metadataFile));
    }

    @Override
    public Table registerTable(TableIdentifier name, String metadataFile, boolean overwrite) {
        return adopt(name, super.registerTable(name, metadataFile, overwrite));
    }

    Sender sender() {
        return wiring.sender();
    }

    private WaybillTable load(TableIdentifier name) {
        if (name.namespace().isEmpty()) {
            throw new NoSuchTableException("Invalid table identifier: %s", name);
        }
        return wiring.load(name() + "." + name, name);
    }

    private Transaction adopt(Transaction open) {
        return CreateOrReplace.adopt((BaseTransaction) open, wiring.reporter());
    }

    private WaybillTable adopt(TableIdentifier name, Table stock) {
        TableMetadata created = ((HasTableOperations) stock).operations().current();
        WaybillTable table = wiring.table(stock.name(), name, Version.of(created));
        table.heed(Wiring.forbidsDeletion(stock.io()));
        if (Version.isForStockClients(created)) {
            table.loadBeforeUse();
        }
        return table;
    }

    /** Builds one catalog. Whatever is not given comes from the properties, and is closed with the catalog. */
    public static final class Builder {
        private final Wiring wiring = new Wiring();

        private Builder() {}

        public Builder connection(Connection connection) {
            wiring.connection = connection;
            return this;
        }

        /** For loaded and created tables. A create or replace transaction uses the {@code io-impl} property. */
        public Builder io(FileIO io) {
            return ioByTable(table -> io);
        }

        /** The same, where tables need different credentials. It is asked once for each table object. */
        public Builder ioByTable(Function<TableIdentifier, FileIO> io) {
            wiring.io = io;
            return this;
        }

        public Builder retries(RetryPolicy policy) {
            wiring.retries = policy;
            return this;
        }

        /** Wraps the transport of this catalog's own requests. The connection's probes do not pass through it. */
        public Builder transport(UnaryOperator<Transport> decorator) {
            wiring.decorator = decorator;
            return this;
        }

        public WaybillCatalog build(String name, Map<String, String> properties) {
            WaybillCatalog catalog = new WaybillCatalog(wiring);
            catalog.initialize(name, properties);
            return catalog;
        }
    }
}
