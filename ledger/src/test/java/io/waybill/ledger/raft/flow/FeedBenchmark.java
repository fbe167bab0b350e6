package io.waybill.ledger.raft.flow;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import io.waybill.ledger.Command;
import io.waybill.ledger.Commits;
import io.waybill.ledger.Edit;
import io.waybill.ledger.Feed;
import io.waybill.ledger.Packer;
import io.waybill.ledger.Verdict;
import io.waybill.ledger.store.Commands;
import io.waybill.ledger.store.Entry;
import io.waybill.ledger.store.Store;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.io.TempDir;

/**
 * What an append's event costs one node in CPU, log and disk, in the feed and in the places that lost to it. It runs only
 * when named: {@code -Dtest=FeedBenchmark}. See journal/events.md.
 */
class FeedBenchmark {
    private static final int COMMANDS = Integer.getInteger("commands", 320_000);
    private static final int PER_ROUND = 16;

    private final SplittableRandom random = new SplittableRandom(1);
    private final Commits commits = new Commits();
    private long serial;

    private enum Place {
        NOWHERE,
        FEED,
        NOTE_EACH,
        ROW_EACH,
        KEY_RECORD
    }

    @RepeatedTest(4)
    void costOfAnEvent(@TempDir Path directory) {
        for (Place place : Place.values()) {
            try (Store store = Store.open(directory.resolve(place.name()))) {
                measure(place, store, directory.resolve(place + "-checkpoint"));
            }
        }
    }

    private void measure(Place place, Store store, Path checkpoint) {
        apply(store, List.of(Commits.createTables()));
        long logBytes = 0;
        long began = cpuNanos();
        for (int done = 0; done < COMMANDS; done += PER_ROUND) {
            logBytes += apply(
                    store,
                    Stream.generate(() -> next(place, store.timeMillis()))
                            .limit(PER_ROUND)
                            .toList());
        }
        store.checkpoint(checkpoint);
        double each = COMMANDS;
        Store.Stats stats = store.stats();
        System.out.printf(
                "%-10s %.1f us of CPU, %.0f bytes of log and %.0f of disk a commit%n",
                place,
                (cpuNanos() - began) / each / 1e3,
                logBytes / each,
                (stats.keyBytes() + stats.noteBytes() + stats.rowBytes()) / each);
        if (place == Place.FEED) {
            began = System.nanoTime();
            long read =
                    store.read(rows -> LongStream.rangeClosed(1, Feed.head(rows).number())
                            .map(number -> Feed.block(rows, number).values().size())
                            .sum());
            System.out.printf(
                    "           read back at %.1f million a second%n", each * 1e3 / (System.nanoTime() - began));
            assertThat(read).isEqualTo(COMMANDS);
        }
    }

    private static long cpuNanos() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
    }

    /** Returns the size of the log's entry. */
    private static int apply(Store store, List<Command> commands) {
        long index = store.appliedIndex() + 1;
        long time = 1_800_000_000_000L + index * PER_ROUND / 4;
        List<ByteBuffer> encoded =
                commands.stream().map(Commands::encode).map(ByteBuffer::wrap).toList();
        assertThat(Set.copyOf(store.apply(
                        encoded.stream().map(it -> new Entry(index, time, it)).toList())))
                .containsOnly(new Verdict.Applied());
        return new Round(time, List.of(new Parcel(1, index, encoded))).pack().remaining();
    }

    private Command next(Place place, long now) {
        Command plain = commits.next(now);
        byte[] event = eventOf(plain);
        byte[] key = new Packer().tag('E').fixed(++serial).pack();
        Command.Claim claim = plain.claim();
        List<Edit> edits = new ArrayList<>(plain.edits());
        switch (place) {
            case NOWHERE -> {}
            case FEED -> edits.add(new Edit.Append(event));
            case NOTE_EACH -> edits.add(new Edit.Note(key, event));
            case ROW_EACH -> edits.add(new Edit.Put(key, event));
            case KEY_RECORD ->
                claim = new Command.Claim(claim.key(), claim.fingerprint(), Bytes.concat(claim.outcome(), event));
        }
        return new Command(claim, plain.conditions(), edits);
    }

    /** It is laid out as the catalog's: a principal, two bytes, the table's name and UUID, and a snapshot's id. */
    private byte[] eventOf(Command append) {
        byte[] name = ((Edit.Put) append.edits().getFirst()).value();
        SplittableRandom uuid = new SplittableRandom(Arrays.hashCode(name));
        return new Packer()
                .text("pipeline-" + random.nextInt(50))
                .tag(0)
                .tag(0)
                .raw(name)
                .fixed(uuid.nextLong())
                .fixed(uuid.nextLong())
                .fixed(random.nextLong())
                .pack();
    }
}
