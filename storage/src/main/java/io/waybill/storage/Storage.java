package io.waybill.storage;

import io.waybill.storage.s3.LeanS3FileIO;
import java.util.Map;
import org.apache.iceberg.CatalogProperties;
import org.apache.iceberg.CatalogUtil;
import org.apache.iceberg.io.FileIO;

/** Chooses the FileIO for a warehouse. */
public final class Storage {
    private Storage() {}

    /** Opens the class that {@code io-impl} names, or else ours for the warehouse's scheme. */
    public static FileIO open(String warehouse, Map<String, String> properties) {
        String chosen = properties.get(CatalogProperties.FILE_IO_IMPL);
        return CatalogUtil.loadFileIO(chosen == null ? defaultFor(warehouse).getName() : chosen, properties, null);
    }

    private static Class<? extends FileIO> defaultFor(String warehouse) {
        if (LeanS3FileIO.handles(warehouse)) {
            return LeanS3FileIO.class;
        }
        if (LocalFileIO.handles(warehouse)) {
            return LocalFileIO.class;
        }
        throw new IllegalArgumentException(
                "The warehouse '%s' is neither s3://bucket/path nor an absolute directory. For other storage, name a FileIO in io-impl."
                        .formatted(warehouse));
    }
}
