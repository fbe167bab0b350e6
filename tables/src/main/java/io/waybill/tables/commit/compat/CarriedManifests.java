package io.waybill.tables.commit.compat;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.primitives.ImmutableLongArray;
import io.waybill.tables.files.Locations;
import io.waybill.tables.manifest.Manifest;
import io.waybill.tables.manifest.Manifests;
import io.waybill.tables.memory.Reservation;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** What one request needs to know of the manifests that its snapshots carry over. It reads each once, and keeps a few bytes a file. */
final class CarriedManifests {
    private final Manifests manifests;
    private final Map<String, Digest> byPath = new ConcurrentHashMap<>();

    /**
     * @param live hashes of its live files
     * @param samples a file from each directory that it names
     */
    private record Digest(ImmutableLongArray live, Collection<String> samples) {}

    CarriedManifests(Manifests manifests) {
        this.manifests = manifests;
    }

    /** Tells whether a file is live in one of these manifests. */
    Predicate<String> liveIn(List<Manifest> list) {
        long[] hashes =
                digests(list).flatMapToLong(it -> it.live.stream()).sorted().toArray();
        return file -> Arrays.binarySearch(hashes, hashOf(file)) >= 0;
    }

    long countLive(List<Manifest> list) {
        return digests(list).mapToLong(it -> it.live.length()).sum();
    }

    /** A file from each directory that they name, live or not. */
    Stream<String> samples(List<Manifest> list) {
        return digests(list).flatMap(it -> it.samples.stream());
    }

    private Stream<Digest> digests(List<Manifest> list) {
        List<Manifest> unread =
                list.stream().filter(it -> !byPath.containsKey(it.path())).toList();
        manifests.warehouse().parallel().forEach(unread, it -> byPath.put(it.path(), read(it)));
        return list.stream().map(it -> byPath.get(it.path()));
    }

    private Digest read(Manifest manifest) {
        Map<String, String> samples = new HashMap<>();
        ImmutableLongArray live =
                Reservation.apart(() -> ImmutableLongArray.copyOf(manifests.<Long>select(manifest, file -> {
                    String path = file.path();
                    samples.putIfAbsent(Locations.hasDotSegment(path) ? path : Locations.directoryOf(path), path);
                    return file.isLive() ? hashOf(file.identity()) : null;
                })));
        // Sorting takes two more copies of the hashes.
        Reservation.take(3L * Long.BYTES * live.length()
                + samples.values().stream().mapToLong(String::length).sum());
        return new Digest(live, List.copyOf(samples.values()));
    }

    private static long hashOf(String file) {
        return Hashing.murmur3_128()
                .hashString(Locations.canonical(file), UTF_8)
                .asLong();
    }
}
