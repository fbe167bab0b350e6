package io.waybill.server.routing;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.waybill.catalog.Caller;
import io.waybill.catalog.Operation;
import io.waybill.catalog.Reply;
import io.waybill.catalog.Request;
import io.waybill.ledger.Messenger;
import io.waybill.tables.gzip.Segment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.apache.iceberg.catalog.Namespace;
import org.junit.jupiter.api.Test;

/** One node forwards loads to an owner that shows whatever segments the test has put in its list. */
class ReplyDeltaTest {
    private final Random random = new Random(1);
    private final List<Segment> segments = new ArrayList<>();
    private final Owner owner = new Owner();
    private final Peer peer = new Peer("owner", owner);
    private final ReplyCache cache = new ReplyCache();

    @Test
    void onlyWhatIsNewCrossesBetweenNodes() {
        add(100, 4096);
        assertThat(load(Operation.LOAD_TABLE)).isGreaterThan(100 * 4096);

        segments.removeFirst();
        add(1, 1000);
        assertThat(load(Operation.COMMIT_TABLE)).isLessThan(1200);
    }

    @Test
    void everyReplyIsWholeHoweverItsChunksChange() {
        add(20, 400);
        for (int step = 0; step < 500; step++) {
            int place = random.nextInt(segments.size());
            switch (random.nextInt(6)) {
                case 0 -> segments.remove(place);
                case 1 -> segments.add(segments.get(place));
                case 2 -> segments.add(place, segment(random.nextInt(10)));
                default -> segments.set(place, segment(random.nextInt(3000)));
            }
            load(random.nextBoolean() ? Operation.LOAD_TABLE : Operation.LOAD_CHANGES);
        }
    }

    @Test
    void aShortListOfChangesDoesNotDisplaceTheWholeTable() {
        add(10, 4096);
        load(Operation.LOAD_TABLE);
        List<Segment> whole = List.copyOf(segments);
        segments.subList(1, 10).clear();
        load(Operation.LOAD_CHANGES);

        segments.addAll(whole);
        assertThat(load(Operation.LOAD_TABLE)).isLessThan(100);
    }

    @Test
    void idsThatAnotherProcessGaveAreIgnored() {
        add(10, 4096);
        load(Operation.LOAD_TABLE);
        owner.reading = offer -> new Offer(offer.process() + 1, offer.ids());
        assertThat(load(Operation.LOAD_TABLE)).isGreaterThan(10 * 4096);
    }

    /** Checks the reply, and returns how many bytes the owner sent for it. */
    private int load(Operation operation) {
        Caller caller = new Caller("anyone", "client", null, new UUID(0, 0), null);
        Request request = new Request(operation, Namespace.of("db"), "t", Map.of(), new byte[0], caller);
        Reply reply = peer.forward(request, null, cache).join();
        assertThat(reply.gzipped()).isTrue();
        assertThat(Arrays.mismatch(reply.body(), Segment.gzip(segments).bytes()))
                .isEqualTo(-1);
        return owner.sent;
    }

    private void add(int count, int length) {
        for (int i = 0; i < count; i++) {
            segments.add(segment(length));
        }
    }

    private Segment segment(int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return Segment.plain(bytes);
    }

    private final class Owner implements Messenger {
        UnaryOperator<Offer> reading = offer -> offer;
        int sent;

        @Override
        public CompletableFuture<byte[]> ask(String member, Kind kind, byte[] message) {
            Offer offer = reading.apply(Wire.forward(message).offer());
            byte[] answer =
                    Wire.pack(new Reply(200, Map.of(), Segment.gzip(segments), true), offer, new Outbox(), () -> {});
            sent = answer.length;
            return completedFuture(answer);
        }

        @Override
        public void answer(Kind kind, Function<byte[], CompletableFuture<byte[]>> handler) {}
    }
}
