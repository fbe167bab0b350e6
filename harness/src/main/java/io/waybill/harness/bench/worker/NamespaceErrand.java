package io.waybill.harness.bench.worker;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import io.vertx.core.http.HttpMethod;
import io.waybill.harness.bench.check.Listings;
import io.waybill.harness.bench.client.Session;
import io.waybill.harness.bench.log.Event.Effect;
import io.waybill.harness.bench.workload.Arrival;
import io.waybill.harness.bench.workload.Layout;
import io.waybill.harness.bench.workload.Operation;
import java.util.List;
import java.util.Queue;
import org.apache.iceberg.PartitionSpecParser;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.util.JsonUtil;

/**
 * Lists a table's namespace, creates a table like it there, or drops one that was so created.
 *
 * @param created the number of the create whose table it makes or drops
 */
record NamespaceErrand(Layout layout, Listings listings, Session session, Operation operation, int table, long created)
        implements Errand {
    /** @param droppable the effects of the group's acknowledged creates. With none, a drop becomes a create */
    static NamespaceErrand of(
            Layout layout, Listings listings, Session session, Arrival arrival, Queue<Effect> droppable) {
        Effect victim = arrival.operation() == Operation.DROP ? droppable.poll() : null;
        if (victim != null) {
            return new NamespaceErrand(
                    layout,
                    listings,
                    session,
                    Operation.DROP,
                    victim.table(),
                    victim.files().getFirst());
        }
        Operation operation = arrival.operation() == Operation.LIST ? Operation.LIST : Operation.CREATE;
        return new NamespaceErrand(
                layout, listings, session, operation, arrival.tables().getFirst(), arrival.id());
    }

    @Override
    public void run() {
        Namespace namespace = layout.namespaceOf(table);
        switch (operation) {
            case CREATE -> session.change(HttpMethod.POST, session.paths().tables(namespace), definition());
            case DROP -> {
                listings.dropping(namespace, created);
                String path = session.paths().table(TableIdentifier.of(namespace, Layout.createdBy(created)));
                session.change(HttpMethod.DELETE, path, null);
            }
            default -> listings.check(namespace, () -> session.list(namespace));
        }
    }

    private String definition() {
        TableMetadata like = layout.blank(table);
        ObjectNode request = JsonUtil.mapper()
                .createObjectNode()
                .put("name", Layout.createdBy(created))
                .put("stage-create", false);
        request.putRawValue("schema", new RawValue(SchemaParser.toJson(like.schema())));
        request.putRawValue("partition-spec", new RawValue(PartitionSpecParser.toJson(like.spec())));
        ObjectNode properties = request.putObject("properties");
        like.properties().forEach(properties::put);
        properties.put(TableProperties.FORMAT_VERSION, Integer.toString(like.formatVersion()));
        return request.toString();
    }

    @Override
    public List<Effect> effects() {
        return List.of(new Effect(
                table, 0, 0, 0, 0, 0, operation == Operation.LIST ? List.of() : List.of(created), List.of()));
    }
}
