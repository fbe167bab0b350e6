package io.waybill.tables.commit.delta;

import static java.util.Objects.requireNonNullElse;

import com.google.common.primitives.Ints;
import io.waybill.tables.state.SnapshotInfo;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a manifest list's location says, if it is named as Iceberg's Java library and PyIceberg do.
 *
 * @param directory ends in a slash
 * @param commitUuid the manifests that its writer made for the commit are {@code UUID-m0.avro} and so on
 */
record ListName(String directory, String attempt, String commitUuid) {
    private static final Pattern NAME = Pattern.compile("snap-\\d+-(\\d+)-([\\p{XDigit}-]{36})\\.avro");

    private static final int MAX_ATTEMPTS = 16;

    static @Nullable ListName of(SnapshotInfo snapshot) {
        String location = snapshot.manifestList();
        int start = location.lastIndexOf('/') + 1;
        Matcher name = NAME.matcher(location.substring(start));
        return name.matches() ? new ListName(location.substring(0, start), name.group(1), name.group(2)) : null;
    }

    /** Where Iceberg's Java library put the list of the same commit's first attempt. */
    String ofFirstAttempt(long snapshotId) {
        return ofAttempt(snapshotId, 1);
    }

    /** The same for its attempts before this one, as far as they are likely to go. */
    Stream<String> ofEarlierAttempts(long snapshotId) {
        int own = requireNonNullElse(Ints.tryParse(attempt), 0);
        return IntStream.range(1, Math.min(own, MAX_ATTEMPTS)).mapToObj(number -> ofAttempt(snapshotId, number));
    }

    private String ofAttempt(long snapshotId, int number) {
        return directory + "snap-" + snapshotId + "-" + number + "-" + commitUuid + ".avro";
    }

    /** The location of each of the commit's manifests, up to its number. */
    String manifestPrefix() {
        return directory + commitUuid + "-m";
    }
}
