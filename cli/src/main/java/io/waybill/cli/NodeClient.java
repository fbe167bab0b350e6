package io.waybill.cli;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Throwables;
import io.waybill.protocol.Headers;
import io.waybill.protocol.Keys;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.util.JsonUtil;

/** Calls the HTTP API of the first node that answers. Whatever goes wrong is a {@link Failure}. */
public final class NodeClient {
    private static final HttpClient HTTP = HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .connectTimeout(Duration.ofSeconds(3))
            .build();

    private final List<URI> nodes;
    private final Duration timeout;

    public NodeClient(List<URI> nodes, Duration timeout) {
        this.nodes = List.copyOf(nodes);
        this.timeout = timeout;
    }

    public JsonNode get(String path) {
        return call(HttpRequest.newBuilder(), path, true);
    }

    public JsonNode post(String path, Map<String, ?> body) {
        String json = JsonUtil.mapper().valueToTree(body).toString();
        return change(HttpRequest.newBuilder().POST(BodyPublishers.ofString(json)), path);
    }

    public JsonNode delete(String path) {
        return change(HttpRequest.newBuilder().DELETE(), path);
    }

    private JsonNode change(HttpRequest.Builder request, String path) {
        String key = Keys.mint(System.currentTimeMillis(), new SecureRandom()).toString();
        return call(request.header("Content-Type", "application/json").header(Headers.KEY, key), path, false);
    }

    /** A change moves on to the next node only if it cannot have reached this one. */
    private JsonNode call(HttpRequest.Builder request, String path, boolean repeatable) {
        List<String> silent = new ArrayList<>();
        for (URI node : nodes) {
            try {
                request.uri(node.resolve(path)).timeout(timeout);
                return read(node, HTTP.send(request.build(), BodyHandlers.ofString()));
            } catch (ConnectException | HttpConnectTimeoutException e) {
                silent.add(node + " (cannot connect)");
            } catch (IOException e) {
                String what = node + " (" + Throwables.getRootCause(e).getMessage() + ")";
                if (!repeatable) {
                    throw new Failure("No reply from " + what + ". The change may still take effect.", e);
                }
                silent.add(what);
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new Failure("Interrupted.", e);
            }
        }
        throw new Failure("No node answers at " + String.join(", ", silent) + ".");
    }

    private static JsonNode read(URI node, HttpResponse<String> response) {
        JsonNode body;
        try {
            body = JsonUtil.mapper().readTree(response.body());
        } catch (JsonProcessingException e) {
            throw new Failure(node + " answered " + response.statusCode() + ", but not as Waybill does.", e);
        }
        if (response.statusCode() / 100 != 2) {
            throw new Failure(
                    Terminal.safe(body.at("/error/message").asText(node + " answered " + response.statusCode() + ".")));
        }
        return body;
    }
}
