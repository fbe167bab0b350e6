package io.waybill.client;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.waybill.client.History.Entry;
import io.waybill.client.transport.Answer;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.rest.RESTUtil;
import org.jspecify.annotations.Nullable;

/** Fetches ranges of one version's history. They lack what has expired since that version. */
final class HistoryPages {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final int FIRST_PAGE = 16;
    private static final int LONGEST_PAGE = 4096;
    private static final long MAX_CACHED_CHARACTERS = 64 << 20;

    private final String until;
    private final long expired;
    private final Function<String, Answer> get;
    private final Supplier<Cache<Long, Entry>> snapshots = new Lazy<>(() -> Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(MAX_CACHED_CHARACTERS)
            .weigher((Long id, Entry entry) -> entry.json.length())
            .build());

    /** Grows during a walk through ancestors, so that it costs few requests, and time travel few snapshots. */
    private int pageSize = FIRST_PAGE;

    private Set<Long> parentsOfLastPage = Set.of();

    private volatile boolean lacksSome;

    private record Page(List<Entry> entries, @Nullable String next) {}

    /** @param get requests a path below the table's */
    HistoryPages(Changes version, Function<String, Answer> get) {
        this.expired = version.expired();
        this.until = "until=" + RESTUtil.encodeString(version.token());
        this.get = get;
    }

    /** It also fetches those that landed just before, since walks go from child to parent. */
    synchronized @Nullable Entry snapshot(long id) {
        Entry known = snapshots.get().getIfPresent(id);
        if (known != null) {
            return known;
        }
        pageSize = parentsOfLastPage.contains(id) ? Math.min(4 * pageSize, LONGEST_PAGE) : FIRST_PAGE;
        List<Entry> found = page("snapshot=" + id, pageSize).entries;
        if (found.isEmpty()) {
            return null;
        }
        parentsOfLastPage = found.subList(Math.max(0, found.size() - FIRST_PAGE), found.size()).stream()
                .map(entry -> entry.snapshot().parentId())
                .collect(Collectors.toSet());
        found.forEach(entry -> snapshots.get().asMap().putIfAbsent(entry.snapshotId, entry));
        return found.get(0);
    }

    /** Whether a page has shown that snapshots have expired since this version. */
    boolean lacksSome() {
        return lacksSome;
    }

    /** The snapshot that main was at. */
    @Nullable
    Entry mainAt(long timeMillis) {
        return page("time-ms=" + timeMillis, 1).entries.stream().findFirst().orElse(null);
    }

    /** A list, oldest first. Each page is fetched when it is reached, and not kept. */
    Stream<Entry> stream(String list) {
        String query = "forward=true&list=" + list;
        return Stream.iterate(
                        page(query, LONGEST_PAGE),
                        Objects::nonNull,
                        last -> last.next == null ? null : page(query + "&cursor=" + last.next, LONGEST_PAGE))
                .flatMap(page -> page.entries.stream());
    }

    private Page page(String query, int limit) {
        Answer answer = get.apply("history?" + query + "&limit=" + limit + "&" + until);
        List<Entry> entries = new ArrayList<>();
        String next = null;
        try (InputStream content = answer.content()) {
            byte[] text = content.readAllBytes();
            JsonParser json = JSON.createParser(text);
            json.nextToken();
            for (String name = json.nextFieldName(); name != null; name = json.nextFieldName()) {
                json.nextToken();
                next = name.equals("next") ? json.getText() : next;
                if (name.equals("expired") && json.getLongValue() != expired) {
                    lacksSome = true;
                }
                while (name.equals("entries") && json.nextToken() == JsonToken.START_OBJECT) {
                    entries.add(Changes.cut(json, text));
                }
                json.skipChildren();
            }
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot read a table's history", e);
        }
        return new Page(entries, next);
    }
}
