package io.waybill.harness.protocol;

import com.fasterxml.jackson.databind.JsonNode;
import io.waybill.protocol.Headers;
import io.waybill.protocol.Keys;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpHeaders;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.iceberg.util.JsonUtil;

/** Plain HTTP to one node. It never resends, so a test sees every answer. */
record Rest(HttpClient http, URI node, Map<String, String> headers) {
    private static final HttpClient PLAIN =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    record Answer(int status, String text, HttpHeaders headers) {
        JsonNode json() {
            return JsonUtil.parse(text, json -> json);
        }

        /** The status and the error's type, as in "409 CommitFailedException". */
        String error() {
            return status + " " + json().at("/error/type").asText();
        }

        String header(String name) {
            return headers.firstValue(name).orElse(null);
        }

        boolean replayed() {
            return Boolean.parseBoolean(header(Headers.REPLAYED));
        }
    }

    static Rest at(URI node) {
        return new Rest(PLAIN, node, Map.of());
    }

    static String keyAged(Duration age) {
        return Keys.mint(System.currentTimeMillis() - age.toMillis(), ThreadLocalRandom.current())
                .toString();
    }

    static String newKey() {
        return keyAged(Duration.ZERO);
    }

    Rest with(String header, String value) {
        Map<String, String> more = new HashMap<>(headers);
        more.put(header, value);
        return new Rest(http, node, more);
    }

    /** An empty key is not sent. */
    Rest keyed(String key) {
        return key.isEmpty() ? this : with(Headers.KEY, key);
    }

    Answer get(String path) {
        return send("GET", path, "");
    }

    Answer post(String path, String body) {
        return send("POST", path, body);
    }

    Answer send(String method, String path, String body) {
        return start(method, path, body).join();
    }

    CompletableFuture<Answer> start(String method, String path, String body) {
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(node + path))
                .timeout(Duration.ofMinutes(1))
                .method(method, BodyPublishers.ofString(body));
        headers.forEach(request::header);
        if (path.endsWith("/append") && !headers.containsKey(Headers.KEY)) {
            request.header(Headers.KEY, newKey()); // The append routes take nothing without one.
        }
        return http.sendAsync(request.build(), BodyHandlers.ofString())
                .thenApply(response -> new Answer(response.statusCode(), response.body(), response.headers()));
    }
}
