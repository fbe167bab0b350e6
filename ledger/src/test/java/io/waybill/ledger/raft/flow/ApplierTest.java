package io.waybill.ledger.raft.flow;

import static com.google.common.primitives.Longs.toByteArray;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.alipay.sofa.jraft.Iterator;
import com.alipay.sofa.jraft.core.IteratorImpl;
import com.alipay.sofa.jraft.core.IteratorWrapper;
import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.storage.LogManager;
import io.waybill.ledger.Command;
import io.waybill.ledger.Edit;
import io.waybill.ledger.raft.MachineClock;
import io.waybill.ledger.raft.engine.ApplyLag;
import io.waybill.ledger.store.Commands;
import io.waybill.ledger.store.Entry;
import io.waybill.ledger.store.Store;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

    /** A follower may learn in steps how much is committed. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 700, 4999, 5000, 5001})
    void aRestartReadsFewOfTheEntriesThatTheStoreHoldsAndAllOthers(long committedAtFirst, @TempDir Path folder) {
        try (Store store = Store.open(folder)) {
            store.apply(List.of(new Entry(5000, 1, ByteBuffer.wrap(put(5000)))));
            ApplyLag backlog = new ApplyLag(null, null);
            Reads reads = new Reads(null, null, null, null, backlog, () -> true, null, _ -> null);
            Applier applier = new Applier(store, null, proposer, reads, new Digests(store, null, null), backlog);
            List<Long> read = new ArrayList<>();

            applier.apply(log(0, committedAtFirst, read));
            assertThat(backlog.applied().getIndex()).isEqualTo(committedAtFirst);
            applier.apply(log(committedAtFirst, 5100, read));

            assertThat(read).filteredOn(index -> index <= 5000).hasSizeLessThan(100);
            assertThat(LongStream.rangeClosed(1, 5100)
                            .filter(index -> store.rows().get(toByteArray(index)) != null))
                    .containsExactlyElementsOf(
                            LongStream.rangeClosed(5000, 5100).boxed().toList());
            assertThat(backlog.applied().getIndex()).isEqualTo(5100);
            assertThat(applier.commandBytes()).isCloseTo(5100L * round(1).remaining(), withinPercentage(10));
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

    private static Iterator log(long applied, long committed, List<Long> read) {
        LogManager entries = (LogManager) Proxy.newProxyInstance(
                ApplierTest.class.getClassLoader(), new Class<?>[] {LogManager.class}, (_, _, arguments) -> {
                    long index = (long) arguments[0];
                    read.add(index);
                    LogEntry entry = new LogEntry(EntryType.ENTRY_TYPE_DATA);
                    entry.setId(new LogId(index, 1));
                    entry.setData(round(index));
                    return entry;
                });
        return new IteratorWrapper(
                new IteratorImpl(null, entries, List.of(), Long.MAX_VALUE, applied, committed, new AtomicLong()));
    }

    private static ByteBuffer round(long index) {
        return new Round(1, List.of(new Parcel(0, 0, List.of(ByteBuffer.wrap(put(index)))))).pack();
    }

    private static byte[] put(long index) {
        return Commands.encode(new Command(null, List.of(), List.of(new Edit.Put(toByteArray(index), new byte[1]))));
    }
}
