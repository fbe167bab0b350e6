package io.waybill.blob;

import com.google.common.collect.Maps;
import com.google.common.util.concurrent.AtomicLongMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Counts requests by method, for each access key. That tells a catalog's requests from its clients'. */
final class RequestCounts {
    private static final int MOST_CALLERS = 100;
    private static final Pattern ACCESS_KEY = Pattern.compile("Credential=([^/]{1,128})/");
    private static final Set<String> METHODS = Set.of("GET", "HEAD", "PUT", "POST", "DELETE");

    private final Map<String, AtomicLongMap<String>> byCaller = new ConcurrentHashMap<>();

    /** The access key with which a request was signed, or an empty string. */
    static String callerOf(@Nullable String authorization) {
        Matcher key = ACCESS_KEY.matcher(authorization == null ? "" : authorization);
        return key.find() ? key.group(1) : "";
    }

    void add(String method, String caller) {
        boolean named = byCaller.containsKey(caller) || byCaller.size() < MOST_CALLERS;
        byCaller.computeIfAbsent(named ? caller : "", _ -> AtomicLongMap.create())
                .incrementAndGet(METHODS.contains(method) ? method : "other");
    }

    Map<String, Map<String, Long>> byCaller() {
        return Maps.transformValues(byCaller, AtomicLongMap::asMap);
    }

    Map<String, Long> all() {
        Map<String, Long> all = new TreeMap<>();
        byCaller.values()
                .forEach(counts -> counts.asMap().forEach((method, count) -> all.merge(method, count, Long::sum)));
        return all;
    }
}
