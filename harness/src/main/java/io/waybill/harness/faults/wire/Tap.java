package io.waybill.harness.faults.wire;

import io.waybill.harness.faults.history.History;
import io.waybill.harness.faults.history.Recorder;
import io.waybill.harness.http.Answer;
import io.waybill.harness.http.Courier;
import io.waybill.harness.http.Message;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;

/** Sends a request to one node, once, and records it with its reply. */
public final class Tap implements AutoCloseable {
    /** Longer than any client waits, so that the history also has the replies that came too late for it. */
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    private final Courier courier = new Courier(PATIENCE);
    private final Recorder recorder;
    private volatile String token = "";

    public Tap(History history) {
        this.recorder = new Recorder(history);
    }

    /** Sends a token with each later request that has none of its own. */
    public void authorize(String bearer) {
        token = bearer;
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
        try {
            boolean isReady = token.isEmpty() || message.header("authorization") != null;
            return courier.send(node, isReady ? message : message.with("authorization", "Bearer " + token))
                    .inflated();
        } catch (IOException | InterruptedException lost) {
            return Answer.NONE;
        }
    }

    @Override
    public void close() {
        courier.close();
    }
}
