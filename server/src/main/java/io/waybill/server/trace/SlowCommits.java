package io.waybill.server.trace;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.google.common.collect.Comparators;
import com.google.common.collect.EvictingQueue;
import io.waybill.catalog.Reply;
import io.waybill.ledger.Messenger;
import io.waybill.server.http.Call;
import io.waybill.server.http.Route;
import io.waybill.server.http.Threads;
import io.waybill.server.log.LogFiles;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * The slow commits that this node has received, in files that outlast it, and the search of all nodes' files. No commit
 * waits for its line.
 */
public final class SlowCommits implements AutoCloseable {
    private static final long MAX_BYTES = 100 << 20;
    private static final int MAX_FOUND = 100;
    private static final int PATIENCE_SECONDS = 10;
    private static final ObjectMapper JSON = new ObjectMapper()
            .setPropertyNamingStrategy(PropertyNamingStrategies.KEBAB_CASE)
            .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

    private final String self;
    private final boolean authenticates;
    private final LogFiles files;
    private final Supplier<Set<String>> members;
    private final Messenger messenger;

    /** @param authenticates false for a node that lacks the secret, and so would show the answer to anyone */
    record Question(Search search, boolean authenticates) {}

    /**
     * @param commits newest first
     * @param unanswered the nodes whose commits are missing
     */
    record Found(List<Trace> commits, List<String> unanswered) {}

    public SlowCommits(
            String self, boolean authenticates, Path directory, Supplier<Set<String>> members, Messenger messenger) {
        this.self = self;
        this.authenticates = authenticates;
        this.files = new LogFiles(directory, "slow-commits", MAX_BYTES);
        this.members = members;
        this.messenger = messenger;
        messenger.answer(Messenger.Kind.SLOW_COMMITS, this::answer);
    }

    void add(Trace trace) {
        files.offerLazily(write(trace));
    }

    public Route route() {
        return Route.of(
                "GET /v1/admin/slow-commits",
                Route.Access.WAREHOUSE_ADMIN,
                call -> Reply.json(JSON.valueToTree(inAllNodes(call))));
    }

    @Override
    public void close() {
        files.close();
    }

    private Found inAllNodes(Call call) {
        byte[] question = write(new Question(Search.of(call), authenticates));
        Map<String, CompletableFuture<byte[]>> answers = new TreeMap<>();
        for (String id : members.get()) {
            answers.put(
                    id,
                    (id.equals(self) ? answer(question) : messenger.ask(id, Messenger.Kind.SLOW_COMMITS, question))
                            .orTimeout(PATIENCE_SECONDS, TimeUnit.SECONDS));
        }
        List<Trace> commits = new ArrayList<>();
        List<String> unanswered = new ArrayList<>();
        answers.forEach((id, answer) -> {
            try {
                commits.addAll(List.of(JSON.readValue(new String(answer.join(), UTF_8), Trace[].class)));
            } catch (CompletionException | JsonProcessingException _) {
                unanswered.add(id);
            }
        });
        return new Found(
                commits.stream().collect(Comparators.greatest(MAX_FOUND, Comparator.comparingLong(Trace::atMs))),
                unanswered);
    }

    private CompletableFuture<byte[]> answer(byte[] message) {
        return CompletableFuture.supplyAsync(
                () -> {
                    Question question;
                    try {
                        question = JSON.readValue(new String(message, UTF_8), Question.class);
                    } catch (JsonProcessingException e) {
                        throw new UncheckedIOException(e);
                    }
                    if (authenticates && !question.authenticates) {
                        throw new IllegalStateException("The node that asks lacks auth.admin-secret");
                    }
                    return write(find(question.search));
                },
                Threads.VIRTUAL);
    }

    /** The last to have ended. */
    List<Trace> find(Search search) {
        files.flush();
        Queue<Trace> found = EvictingQueue.create(MAX_FOUND);
        files.forEachLine(line -> {
            try {
                Trace trace = search.mayMatch(line) ? JSON.readValue(line, Trace.class) : null;
                if (trace != null && search.matches(trace)) {
                    found.add(trace);
                }
            } catch (JsonProcessingException _) {
                // A crash has torn the line.
            }
        });
        return List.copyOf(found);
    }

    private static byte[] write(Object value) {
        try {
            return JSON.writeValueAsBytes(value);
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }
}
