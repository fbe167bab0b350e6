package io.waybill.ledger.raft.flow;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.Iterator;
import io.waybill.ledger.Command;
import io.waybill.ledger.Edit;
import io.waybill.ledger.raft.MachineClock;
import io.waybill.ledger.raft.engine.ApplyLag;
import io.waybill.ledger.store.Commands;
import io.waybill.ledger.store.Store;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Memory goes by the size of a command once it is inflated, which may be hundreds of times that in the log. */
class ApplierTest {
    private static final int MEGABYTE = 1 << 20;
    private static final byte[] COMMAND =
            Commands.encode(new Command(null, List.of(), List.of(new Edit.Put(new byte[1], new byte[MEGABYTE]))));

    private final List<Parcel> sent = new ArrayList<>();
    private final Proposer proposer = new Proposer(
            (_, parcel) -> sent.add(parcel), MachineClock.system(), Duration.ofHours(1), step -> _ -> step.run());

    @Test
    void aLongLogIsAppliedAFewMegabytesAtATime(@TempDir Path folder) {
        try (Store store = Store.open(folder)) {
            ApplyLag backlog = new ApplyLag(null, null);
            Reads reads = new Reads(null, null, null, null, backlog, () -> true, null, _ -> null);
            Applier applier = new Applier(store, null, proposer, reads, new Digests(store, null, null), backlog);
            AtomicLong index = new AtomicLong(1);
            List<Long> unapplied = new ArrayList<>();
            applier.apply((Iterator) Proxy.newProxyInstance(
                    getClass().getClassLoader(),
                    new Class<?>[] {Iterator.class},
                    (_, method, _) -> switch (method.getName()) {
                        case "hasNext" -> index.get() <= 50;
                        case "getIndex" -> index.get();
                        case "getTerm" -> 1L;
                        case "getData" ->
                            new Round(1, List.of(new Parcel(0, 0, List.of(ByteBuffer.wrap(COMMAND))))).pack();
                        case "next" -> {
                            unapplied.add(index.getAndIncrement() - store.appliedIndex());
                            yield null;
                        }
                        default -> null;
                    }));
            assertThat(unapplied).hasSize(50).allMatch(entries -> entries <= 4);
            assertThat(applier.commandBytes()).isGreaterThan(50L * MEGABYTE);
        }
    }

    @Test
    void oneParcelDoesNotGatherManyMegabytes() {
        for (int i = 0; i < 50; i++) {
            var _ = proposer.propose(COMMAND);
        }
        proposer.reached(1);
        assertThat(sent).isNotEmpty().allMatch(parcel -> parcel.commands().size() == 1);
    }
}
