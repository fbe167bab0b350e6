package io.waybill.storage.s3;

import com.google.common.cache.CacheBuilder;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The versions that this process gave to short-lived files. A bucket with versioning keeps whatever is overwritten or
 * deleted, unless the deletion names the version.
 */
final class OwnVersions {
    private static final Logger LOG = LoggerFactory.getLogger(OwnVersions.class);
    private static final Duration PAUSE_AFTER_FAILURE = Duration.ofMinutes(5);

    /** A node has a few hundred such files at a time. */
    private static final int MAX_FILES = 10_000;

    private final S3Client client;
    private final Map<S3Location, String> latest = CacheBuilder.newBuilder()
            .maximumSize(MAX_FILES)
            .<S3Location, String>build()
            .asMap();
    private volatile long pausedUntil = System.nanoTime();

    OwnVersions(S3Client client) {
        this.client = client;
    }

    /** Starts to erase the version that this one covers. */
    void wrote(S3Location file, @Nullable String version) {
        String covered = version == null ? latest.remove(file) : latest.put(file, version);
        // While versioning is suspended, every write is the version "null", whether or not the reply says so.
        if (covered != null && version != null && !covered.equals(version)) {
            Thread.startVirtualThread(() -> erase(file, covered));
        }
    }

    boolean has(S3Location file) {
        return latest.containsKey(file);
    }

    /** Returns false if the file is yet to be deleted in the plain way. */
    boolean eraseLatest(S3Location file) {
        String version = latest.remove(file);
        return version != null && erase(file, version);
    }

    private boolean erase(S3Location file, String version) {
        if (System.nanoTime() - pausedUntil < 0) {
            return false;
        }
        try {
            client.deleteVersion(file, version);
            return true;
        } catch (IOException e) {
            pausedUntil = System.nanoTime() + PAUSE_AFTER_FAILURE.toNanos();
            LOG.warn(
                    "Cannot delete a version of {}: {}. If this recurs, grant s3:DeleteObjectVersion or have a lifecycle rule expire old versions there",
                    file,
                    e.getMessage());
            return false;
        }
    }
}
