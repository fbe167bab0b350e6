package io.waybill.client.compaction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.waybill.client.Intercepted;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.apache.iceberg.exceptions.NotFoundException;
import org.apache.iceberg.inmemory.InMemoryFileIO;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.junit.jupiter.api.Test;

class ReadAheadTest {
    private final List<String> reads = new CopyOnWriteArrayList<>();
    private final Semaphore read = new Semaphore(0);
    private final InMemoryFileIO storage = new InMemoryFileIO() {
        @Override
        public InputFile newInputFile(String path) {
            return Intercepted.of(InputFile.class, super.newInputFile(path), (method, arguments, proceed) -> {
                if (!method.equals("newStream")) {
                    return proceed.get();
                }
                reads.add(path);
                read.release();
                return super.newInputFile(path).newStream();
            });
        }
    };
    private final FileIO io = new ReadAhead(storage);

    @Test
    void openingOneFileFetchesTheNextFew() throws InterruptedException {
        assertThat(name(100).get(0).newStream()).hasBinaryContent(new byte[] {0});

        assertThat(read.tryAcquire(1 + ReadAhead.FILES_AHEAD, 5, TimeUnit.MINUTES))
                .isTrue();
        assertThat(reads).allMatch(file -> Integer.parseInt(file) <= ReadAhead.FILES_AHEAD);
    }

    @Test
    void eachFileIsFetchedOnceThoughOneIsOpenedBetweenAllTheOthers() {
        List<InputFile> files = name(200);

        for (int i = 0; i < files.size(); i++) {
            assertThat(files.get(1).newStream()).hasBinaryContent(new byte[] {1});
            assertThat(files.get(i).newStream()).hasBinaryContent(new byte[] {(byte) i});
        }

        assertThat(reads).hasSize(200).doesNotHaveDuplicates();
    }

    @Test
    void aMissingFileFailsAsStorageSaysAndOnlyWhenItIsOpened() {
        List<InputFile> files = name(3);
        storage.deleteFile("1");

        assertThat(files.get(0).newStream()).hasBinaryContent(new byte[] {0});
        assertThatThrownBy(files.get(1)::newStream).isInstanceOf(NotFoundException.class);
        assertThat(files.get(2).newStream()).hasBinaryContent(new byte[] {2});
    }

    @Test
    void aFileThatIsLongerThanStatedIsNotCutShort() {
        storage.addFile("long", new byte[100]);

        assertThat(io.newInputFile("long", 10).newStream()).hasBinaryContent(new byte[100]);
    }

    private List<InputFile> name(int count) {
        IntStream.range(0, count).forEach(i -> storage.addFile("" + i, new byte[] {(byte) i}));
        return IntStream.range(0, count)
                .mapToObj(i -> io.newInputFile("" + i, 1))
                .toList();
    }
}
