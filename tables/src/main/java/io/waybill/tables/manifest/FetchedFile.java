package io.waybill.tables.manifest;

import java.util.Map;
import org.apache.iceberg.inmemory.InMemoryInputFile;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;

/** Hands one of Iceberg's readers a file that the catalog has already fetched. */
record FetchedFile(byte[] bytes) implements FileIO {
    @Override
    public InputFile newInputFile(String location) {
        return new InMemoryInputFile(location, bytes);
    }

    @Override
    public OutputFile newOutputFile(String location) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void deleteFile(String location) {
        throw new UnsupportedOperationException();
    }

    @Override
    public Map<String, String> properties() {
        return Map.of();
    }
}
