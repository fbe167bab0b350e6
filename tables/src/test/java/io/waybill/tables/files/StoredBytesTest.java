package io.waybill.tables.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import org.apache.iceberg.exceptions.NotFoundException;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.SeekableInputStream;
import org.junit.jupiter.api.Test;

class StoredBytesTest {
    private boolean isClosed;

    @Test
    void aMissingFilesStreamIsClosed() {
        assertThat(StoredBytes.open(failingAtTheFirstByte(new NotFoundException("No such key")), "file"))
                .isNull();
        assertThat(isClosed).isTrue();
    }

    @Test
    void aFailedStreamIsClosed() {
        FileIO io = failingAtTheFirstByte(new IllegalStateException("Slow down"));

        assertThatThrownBy(() -> StoredBytes.open(io, "file")).isInstanceOf(StorageException.class);
        assertThat(isClosed).isTrue();
    }

    private FileIO failingAtTheFirstByte(RuntimeException failure) {
        SeekableInputStream stream = new SeekableInputStream() {
            @Override
            public long getPos() {
                return 0;
            }

            @Override
            public void seek(long position) {}

            @Override
            public int read() {
                throw failure;
            }

            @Override
            public int read(byte[] buffer, int offset, int length) {
                throw failure;
            }

            @Override
            public void close() {
                isClosed = true;
            }
        };
        InputFile file = Reflection.newProxy(InputFile.class, (_, _, _) -> stream);
        return Reflection.newProxy(FileIO.class, (_, _, _) -> file);
    }
}
