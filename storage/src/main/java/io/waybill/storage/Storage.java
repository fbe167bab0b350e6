package io.waybill.storage;

import static com.google.common.base.Preconditions.checkArgument;

import io.waybill.storage.s3.LeanS3FileIO;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.CatalogProperties;
import org.apache.iceberg.CatalogUtil;
import org.apache.iceberg.io.FileIO;

/** Chooses the FileIO for a warehouse. */
public final class Storage {
    /** Its replies pass through {@link io.waybill.storage.s3.PageInterceptor}. */
    private static final String ICEBERG_S3 = "org.apache.iceberg.aws.s3.S3FileIO";

    private Storage() {}

    /** Opens the class that {@code io-impl} names, or else ours for the warehouse's scheme. */
    public static FileIO open(String warehouse, Map<String, String> properties) {
        String chosen = properties.get(CatalogProperties.FILE_IO_IMPL);
        return CatalogUtil.loadFileIO(chosen == null ? defaultFor(warehouse).getName() : chosen, properties, null);
    }

    /** The same for a node, whose warehouses share one FileIO and whose properties are meant for nothing else. */
    public static FileIO open(List<String> warehouses, Map<String, String> properties) {
        if (!properties.containsKey(CatalogProperties.FILE_IO_IMPL)) {
            checkArgument(
                    warehouses.stream().map(Storage::defaultFor).distinct().count() == 1,
                    "The warehouses %s mix S3 and directories. For that, name a FileIO in io-impl.",
                    warehouses);
            properties
                    .keySet()
                    .forEach(name -> checkArgument(
                            name.matches("(s3|client)\\..*"),
                            "Unknown storage property '%s'. Those of the built-in S3 client start with s3. or client.",
                            name));
        }
        FileIO io = open(warehouses.getFirst(), properties);
        return io instanceof WholeFileIO || !isForeign(properties) ? io : ConfirmingFileIO.around(io);
    }

    /** Whether {@code io-impl} names a FileIO whose requests and replies Waybill cannot see. */
    public static boolean isForeign(Map<String, String> properties) {
        String chosen = properties.get(CatalogProperties.FILE_IO_IMPL);
        return chosen != null
                && !List.of(ICEBERG_S3, LeanS3FileIO.class.getName(), LocalFileIO.class.getName())
                        .contains(chosen);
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
