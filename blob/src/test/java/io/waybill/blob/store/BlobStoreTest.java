package io.waybill.blob.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BlobStoreTest {
    private static final int SEGMENT_BYTES = 16 << 10;

    @TempDir
    Path directory;

    BlobStore store;

    @BeforeEach
    void open() throws IOException {
        store = new BlobStore(directory, SEGMENT_BYTES);
    }

    @AfterEach
    void close() throws IOException {
        store.close();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void behavesAsAMapThroughReclaimsAndRestarts(long seed) throws Exception {
        Random random = new Random(seed);
        Map<String, ByteBuffer> model = new TreeMap<>();
        for (int round = 0; round < 20; round++) {
            List<CompletableFuture<?>> writes = new ArrayList<>();
            Thread writer = Thread.ofPlatform().start(() -> {
                for (int i = 0; i < 300; i++) {
                    writes.add(change(model, random));
                }
            });
            store.reclaim();
            writer.join();
            writes.forEach(CompletableFuture::join);
            if (round % 4 == 3) {
                close();
                open();
            }
            assertThat(contents()).isEqualTo(model);
        }
    }

    @Test
    void givesBackTheSpaceOfDeletedObjects() throws IOException {
        IntStream.range(0, 1000)
                .mapToObj(i -> put("b/" + i, new byte[1000]))
                .toList()
                .forEach(CompletableFuture::join);
        store.delete(IntStream.range(0, 1000)
                        .filter(i -> i % 10 != 0)
                        .mapToObj(i -> "b/" + i)
                        .toList())
                .join();

        store.reclaim();

        assertThat(segments().stream().mapToLong(file -> file.toFile().length()).sum())
                .isBetween(100_000L, 150_000L);
        assertThat(contents()).hasSize(100);
    }

    @Test
    void replaysWhatTheIndexLostUpToATornWriteAtAnyByte() throws IOException {
        put("b/gone", new byte[5]).join();
        put("b/kept", new byte[] {1, 2, 3}).join();
        store.delete(List.of("b/gone")).join();
        Path segment = segments().getFirst();
        long whole = Files.size(segment);
        put("b/torn", new byte[] {4, 5, 6}).join();
        byte[] written = Files.readAllBytes(segment);

        for (int cut = (int) whole; cut < written.length; cut++) {
            close();
            MoreFiles.deleteRecursively(directory.resolve("index"), RecursiveDeleteOption.ALLOW_INSECURE);
            // A file's length can reach the disk before its bytes do.
            byte[] torn = Arrays.copyOf(written, cut);
            Files.write(segment, cut % 2 == 0 ? torn : Arrays.copyOf(torn, written.length));
            open();
            assertThat(contents()).containsExactly(Map.entry("b/kept", ByteBuffer.wrap(new byte[] {1, 2, 3})));
        }
    }

    @Test
    void doesNotServeAnObjectThatChangedOnDisk() throws IOException {
        put("b/x", new byte[] {1}).join();
        byte[] bytes = Files.readAllBytes(segments().getFirst());
        bytes[bytes.length - 1]++;
        Files.write(segments().getFirst(), bytes);
        assertThatIOException().isThrownBy(this::contents).withMessageContaining("corrupt");
    }

    @Test
    void oneOfManyExclusiveWritersWins() {
        List<CompletableFuture<Integer>> writes = IntStream.range(0, 100)
                .mapToObj(_ -> store.put("b/x", List.of(), false))
                .toList();
        assertThat(writes.stream().map(CompletableFuture::join).filter(Objects::nonNull))
                .hasSize(1);
    }

    @Test
    void pagesThroughObjectsAndFolders() {
        Stream.of("a/z", "b/1", "b/d/1", "b/d/2", "b/d0", "b/e/1", "b/é", "c/1")
                .forEach(name -> put(name, new byte[0]).join());
        List<String> seen = new ArrayList<>();
        Listing page;
        do {
            page = store.list("b/", "/", seen.isEmpty() ? "" : seen.getLast(), 1);
            seen.add(page.items().getFirst().name());
        } while (page.truncated());
        assertThat(seen).containsExactly("b/1", "b/d/", "b/d0", "b/e/", "b/é");
    }

    @Test
    void refusesADirectoryThatIsInUse() {
        assertThatIOException()
                .isThrownBy(() -> new BlobStore(directory, SEGMENT_BYTES))
                .withMessageContaining("lock");
    }

    private CompletableFuture<?> change(Map<String, ByteBuffer> model, Random random) {
        String name = "b/" + random.nextInt(500);
        if (random.nextInt(3) == 0) {
            model.remove(name);
            return store.delete(List.of(name));
        }
        byte[] bytes = new byte[random.nextInt(1000)];
        random.nextBytes(bytes);
        model.put(name, ByteBuffer.wrap(bytes));
        return put(name, bytes);
    }

    private CompletableFuture<?> put(String name, byte[] bytes) {
        return store.put(name, List.of(ByteBuffer.wrap(bytes)), true);
    }

    private Map<String, ByteBuffer> contents() throws IOException {
        Map<String, ByteBuffer> contents = new TreeMap<>();
        for (Listing.Item item : store.list("b/", "", "", Integer.MAX_VALUE).items()) {
            contents.put(
                    item.name(),
                    ByteBuffer.wrap(store.read(item.blob(), 0, item.blob().length())));
        }
        return contents;
    }

    private List<Path> segments() throws IOException {
        return MoreFiles.listFiles(directory.resolve("segments")).stream()
                .sorted()
                .toList();
    }
}
