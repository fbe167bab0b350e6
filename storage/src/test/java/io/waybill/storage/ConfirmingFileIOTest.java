package io.waybill.storage;

import static io.waybill.storage.FileIOContract.read;
import static io.waybill.storage.FileIOContract.write;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.iceberg.inmemory.InMemoryFileIO;
import org.apache.iceberg.inmemory.InMemoryOutputFile;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.io.SupportsPrefixOperations;
import org.junit.jupiter.api.Test;

/** A node does not take the word of a FileIO whose replies it cannot see. */
class ConfirmingFileIOTest {
    private final String file = "mem://warehouse/" + UUID.randomUUID();

    /** Reports success for uploads that go nowhere, as a FileIO does that believes a gateway's page. */
    public static final class BehindAPage extends InMemoryFileIO {
        private static final long serialVersionUID = 1;

        @Override
        public OutputFile newOutputFile(String location) {
            return new InMemoryOutputFile(location);
        }
    }

    @Test
    void anUploadThatStorageShowsSucceeds() {
        FileIO io = open(InMemoryFileIO.class);

        write(io, file, new byte[] {1, 2, 3});

        assertThat(read(io, file)).containsExactly(1, 2, 3);
    }

    @Test
    void anUploadThatWentNowhereFails() {
        assertThatThrownBy(() -> write(open(BehindAPage.class), file, new byte[3]))
                .hasMessageContaining("does not show them");
    }

    @Test
    void anUploadFailsIfStorageShowsAnotherLength() {
        new InMemoryFileIO().addFile(file, new byte[2]);

        assertThatThrownBy(() -> write(open(BehindAPage.class), file, new byte[3]))
                .hasMessageContaining("does not show them");
    }

    /** Marks are found by listing them where that is possible. */
    @Test
    void storageCanListOnlyIfTheChosenFileIOCan() {
        assertThat(open(InMemoryFileIO.class)).isNotInstanceOf(SupportsPrefixOperations.class);
        assertThat(ConfirmingFileIO.around(new LocalFileIO())).isInstanceOf(SupportsPrefixOperations.class);
    }

    private FileIO open(Class<? extends FileIO> type) {
        return Storage.open(List.of(file), Map.of("io-impl", type.getName()));
    }
}
