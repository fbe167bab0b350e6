package io.waybill.blob;

import com.google.common.util.concurrent.RateLimiter;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Refuses what a real bucket would, under one set of {@link Conditions}: requests above a rate, and with versioning too
 * many versions. It counts the versions and delete markers made since those conditions began, and keeps no old bytes.
 */
final class Quotas {
    private final Conditions conditions;
    private final RateLimiter reads;
    private final RateLimiter writes;
    private final NavigableMap<String, Versions> names = new TreeMap<>();

    private record Versions(long count, boolean isDeleted) {}

    Quotas(Conditions conditions) {
        this.conditions = conditions;
        this.reads = RateLimiter.create(Math.max(1, conditions.maxRate()));
        this.writes = RateLimiter.create(Math.max(1, conditions.maxRate()));
    }

    Conditions conditions() {
        return conditions;
    }

    void charge(S3Request request) {
        boolean isRead = request.method().equals("GET") || request.method().equals("HEAD");
        if (conditions.maxRate() > 0 && !(isRead ? reads : writes).tryAcquire()) {
            throw S3Error.slowDown("The rate is above the max-rate at /_control");
        }
        if (conditions.maxVersions() > 0) {
            countVersions(request);
        }
    }

    private synchronized void countVersions(S3Request request) {
        String method = request.method();
        if (!request.key().isEmpty()) {
            // Of a multipart upload, only the completion makes a version.
            if (request.query().contains("uploadId")
                    ? method.equals("POST")
                    : method.equals("PUT") || method.equals("DELETE")) {
                addVersion(request.name(), method.equals("DELETE"));
            }
        } else if (request.query().contains("delete")) {
            Xml.texts(request.body(), "Key").forEach(key -> addVersion(request.nameOf(key), true));
        } else if (request.query().contains("list-type")) {
            String prefix = request.nameOf(request.parameter("prefix", ""));
            long markers = names.subMap(prefix, prefix + Character.MAX_VALUE).values().stream()
                    .filter(Versions::isDeleted)
                    .count();
            if (markers > conditions.maxVersions()) {
                throw S3Error.slowDown("The listing would pass %d delete markers".formatted(markers));
            }
        }
    }

    private void addVersion(String name, boolean isDeleted) {
        long count = names.getOrDefault(name, new Versions(0, false)).count;
        if (count >= conditions.maxVersions()) {
            throw new S3Error(400, "MaxVersionsExceeded", "%s has %d versions".formatted(name, count));
        }
        names.put(name, new Versions(count + 1, isDeleted));
    }
}
