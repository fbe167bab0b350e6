package io.waybill.cli;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import org.apache.iceberg.util.JsonUtil;

/** Calls a node's HTTP API. */
final class Api {
    private static final HttpClient HTTP =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    private Api() {}

    static boolean answersOk(URI uri) {
        try {
            return HTTP.send(request(uri), BodyHandlers.discarding()).statusCode() == 200;
        } catch (IOException | InterruptedException e) {
            return false;
        }
    }

    static JsonNode get(URI uri) {
        try {
            return JsonUtil.mapper()
                    .readTree(HTTP.send(request(uri), BodyHandlers.ofString()).body());
        } catch (IOException | InterruptedException e) {
            return JsonUtil.mapper().missingNode();
        }
    }

    private static HttpRequest request(URI uri) {
        return HttpRequest.newBuilder(uri).timeout(Duration.ofSeconds(1)).build();
    }
}
