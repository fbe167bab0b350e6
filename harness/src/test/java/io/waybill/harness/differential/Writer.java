package io.waybill.harness.differential;

import io.waybill.client.WaybillCatalog;
import io.waybill.client.transport.Attempt;
import io.waybill.harness.http.Answer;
import io.waybill.harness.http.Courier;
import io.waybill.harness.http.Relay;
import io.waybill.storage.LocalFileIO;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import org.apache.iceberg.Table;
import org.apache.iceberg.io.CloseableGroup;
import org.apache.iceberg.rest.RESTCatalog;

/** One process that writes to Waybill. It keeps its table object, and its commits cross a network that can fail. */
final class Writer implements Closeable {
    enum Client {
        STOCK,
        OURS,
        /** Ours, with no patience for a lost reply, so that the application has to commit again. */
        IMPATIENT
    }

    /** What happens to a commit's first request. */
    interface Mishap {
        /** @return whether the writer hears the reply */
        boolean befall(Delivery delivery);
    }

    /** Takes a request to the catalog, as often as it is called. */
    interface Delivery {
        /** @return whether the catalog said yes */
        boolean deliver();
    }

    private interface Wire<A> {
        A send() throws IOException, InterruptedException;
    }

    final Client client;
    final RESTCatalog catalog;
    Table table;

    /** The oldest of the reference's versions that the table object may show. */
    int floor;

    /** What the table object last said of its definition, if it has had no cause to move since. */
    Object promised;

    private final AtomicReference<Mishap> next = new AtomicReference<>();
    private final CloseableGroup opened = new CloseableGroup();

    Writer(Client client, URI node) {
        this.client = client;
        Map<String, String> properties = new HashMap<>(Map.of(
                "uri",
                node.toString(),
                "io-impl",
                LocalFileIO.class.getName(),
                "rest-metrics-reporting-enabled",
                "false",
                "rest.client.socket-timeout-ms",
                "300000"));
        if (client == Client.IMPATIENT) {
            properties.put("waybill.commit-deadline-ms", "0");
        }
        catalog = client == Client.STOCK ? stock(node, properties) : ours(properties);
        opened.addCloseable(catalog);
    }

    /** @param mishap null for none */
    void expect(Mishap mishap) {
        next.set(mishap);
    }

    @Override
    public void close() throws IOException {
        opened.close();
    }

    private RESTCatalog stock(URI node, Map<String, String> properties) {
        Courier courier = new Courier(Duration.ofMinutes(5));
        Relay relay =
                new Relay(message -> cross(message.isChange(), () -> courier.send(node, message), Answer::succeeded));
        opened.addCloseable(courier);
        opened.addCloseable(relay);
        properties.put("uri", relay.uri().toString());
        RESTCatalog stock = new RESTCatalog();
        stock.initialize("stock", properties);
        return stock;
    }

    private RESTCatalog ours(Map<String, String> properties) {
        return WaybillCatalog.builder()
                .transport(wire -> attempt -> cross(
                        attempt.call().isChange(), () -> wire.send(unwatched(attempt)), answer -> answer.isSuccess()))
                .build("ours", properties);
    }

    /** The client drops a request to a node that answers its probes late, and that would be a mishap that no seed chose. */
    private static Attempt unwatched(Attempt attempt) {
        return new Attempt(attempt.node(), attempt.call(), attempt.timeout(), new CompletableFuture<>());
    }

    private <A> A cross(boolean isChange, Wire<A> wire, Predicate<A> isSuccess) throws IOException {
        AtomicReference<A> reply = new AtomicReference<>();
        Delivery delivery = () -> {
            try {
                reply.set(wire.send());
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            } catch (InterruptedException e) {
                throw new IllegalStateException(e);
            }
            return isSuccess.test(reply.get());
        };
        Mishap mishap = isChange ? next.getAndSet(null) : null;
        if (mishap == null) {
            delivery.deliver();
        } else if (!mishap.befall(delivery)) {
            throw new IOException("The connection broke");
        }
        return reply.get();
    }
}
