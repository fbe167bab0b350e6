package io.waybill.tables.files;

import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;

/** Hands Iceberg's readers files that the catalog has fetched itself. */
@SuppressWarnings("serial") // It never leaves the node.
public record ReadingFileIo(Function<String, InputFile> reader, Consumer<String> deleter) implements FileIO {
    @Override
    public InputFile newInputFile(String location) {
        return reader.apply(location);
    }

    @Override
    public OutputFile newOutputFile(String location) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void deleteFile(String location) {
        deleter.accept(location);
    }

    @Override
    public Map<String, String> properties() {
        return Map.of();
    }
}
