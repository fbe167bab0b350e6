package io.waybill.tables.manifest;

import io.waybill.tables.files.Uploads;
import java.util.function.Supplier;

/** A manifest that has been built in memory and is still to be stored. */
public record NewManifest(Manifest manifest, byte[] bytes, Supplier<AvroFile> opener) {
    public Manifest upload(Uploads uploads) {
        uploads.put(manifest.path(), bytes);
        return manifest;
    }

    public AvroFile file() {
        return opener.get();
    }
}
