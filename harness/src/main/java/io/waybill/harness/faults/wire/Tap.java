package io.waybill.harness.faults.wire;

import io.waybill.harness.faults.history.Answer;
import io.waybill.harness.faults.history.History;
import io.waybill.harness.faults.history.Message;
import io.waybill.harness.faults.history.Recorder;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.zip.GZIPInputStream;

/** Sends a request to one node, once, and records it with its reply. */
public final class Tap implements AutoCloseable {
    /** Longer than any client waits, so that the history also has the replies that came too late for it. */
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final Recorder recorder;

    public Tap(History history) {
        this.recorder = new Recorder(history);
    }

    public Answer send(URI node, Message message) {
        long sent = History.now();
        Answer answer = exchange(node, message);
        recorder.record(node, message, sent, History.now(), answer);
        return answer;
    }

    /** Asks what became of a request's key. */
    void lookUp(URI node, Message about) {
        long sent = History.now();
        Answer answer = exchange(node, Message.of("GET", "/v1/keys/" + about.key()));
        recorder.recordLookUp(node, about, sent, History.now(), answer);
    }

    private Answer exchange(URI node, Message message) {
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(node + message.path()))
                .method(message.method(), BodyPublishers.ofByteArray(message.body()))
                .timeout(PATIENCE);
        message.headers().forEach(request::header);
        try {
            HttpResponse<byte[]> reply = http.send(request.build(), BodyHandlers.ofByteArray());
            Map<String, String> headers = new HashMap<>();
            reply.headers()
                    .map()
                    .forEach((name, values) -> headers.put(name.toLowerCase(Locale.ROOT), values.getFirst()));
            boolean gzipped = "gzip".equals(headers.remove("content-encoding")) && reply.body().length > 0;
            byte[] body =
                    gzipped ? new GZIPInputStream(new ByteArrayInputStream(reply.body())).readAllBytes() : reply.body();
            return new Answer(reply.statusCode(), headers, body);
        } catch (IOException | InterruptedException lost) {
            return Answer.NONE;
        }
    }

    @Override
    public void close() {
        http.shutdownNow();
    }
}
