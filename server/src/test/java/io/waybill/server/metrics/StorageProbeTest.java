package io.waybill.server.metrics;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.waybill.ledger.raft.MarkStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class StorageProbeTest {
    private static final int JUMBO_FRAME_BYTES = 9216;

    @Test
    void aGatewaysPageIsNoSignOfStorage() throws InterruptedException {
        CountDownLatch probes = new CountDownLatch(3);
        MarkStore gateway = new Answering(_ -> {
            probes.countDown();
            return "<html>Back in a moment</html>".getBytes(UTF_8);
        });
        try (StorageProbe probe = new StorageProbe(gateway, "n1")) {
            probe.start();
            assertThat(probes.await(1, MINUTES)).isTrue();
            // Two pauses of a second lie between three probes.
            assertThat(probe.silence()).isGreaterThanOrEqualTo(Duration.ofSeconds(2));
        }
    }

    @Test
    void smallRequestsDoNotHideThatLargeOnesFail() throws InterruptedException {
        Semaphore lost = new Semaphore(0);
        MarkStore narrow = new Answering(_ -> new byte[1], written -> {
            if (written.length > JUMBO_FRAME_BYTES) {
                lost.release();
                throw new IllegalStateException("Timed out");
            }
        });
        try (StorageProbe probe = new StorageProbe(narrow, "n1")) {
            probe.start();
            assertThat(lost.tryAcquire(3, 1, MINUTES)).isTrue();
            assertThat(probe.silence()).isGreaterThanOrEqualTo(Duration.ofSeconds(2));
        }
    }

    @Test
    void allNodesTimeTheSameFileSoThatASlowShardOfStorageSinglesNoneOut() {
        List<String> read = new ArrayList<>();
        MarkStore storage = new Answering(name -> {
            read.add(name);
            return new byte[1];
        });
        for (String node : List.of("n1", "n2")) {
            try (StorageProbe probe = new StorageProbe(storage, node)) {
                probe.read();
            }
        }
        assertThat(read).hasSize(2).containsOnly(read.getFirst());
    }

    /** Storage that keeps nothing, and answers reads as it is told. */
    private record Answering(Function<String, byte[]> answers, Consumer<byte[]> writes) implements MarkStore {
        Answering(Function<String, byte[]> answers) {
            this(answers, _ -> {});
        }

        @Override
        public byte[] read(String name) {
            return answers.apply(name);
        }

        @Override
        public void write(String name, byte[] mark) {
            writes.accept(mark);
        }

        @Override
        public void delete(String name) {}

        @Override
        public List<String> list(String folder) {
            return List.of();
        }
    }
}
