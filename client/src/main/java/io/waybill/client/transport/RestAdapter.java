package io.waybill.client.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.waybill.protocol.Headers;
import io.waybill.protocol.Keys;
import java.net.URI;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.apache.iceberg.rest.BaseHTTPClient;
import org.apache.iceberg.rest.HTTPHeaders;
import org.apache.iceberg.rest.HTTPRequest;
import org.apache.iceberg.rest.ImmutableHTTPRequest;
import org.apache.iceberg.rest.RESTClient;
import org.apache.iceberg.rest.RESTResponse;
import org.apache.iceberg.rest.auth.AuthSession;
import org.apache.iceberg.rest.requests.UpdateTableRequest;
import org.apache.iceberg.rest.responses.ErrorResponse;
import org.jspecify.annotations.Nullable;

/** Lets Iceberg's own REST catalog and OAuth2 code send their requests through a {@link Sender}. */
public final class RestAdapter extends BaseHTTPClient {
    private static final SecureRandom RANDOM = new SecureRandom();

    /** Iceberg's catalog makes a new key for each request, and has no parameter for ours. */
    private static final ThreadLocal<Imposed> IMPOSED = new ThreadLocal<>();

    private record Imposed(UUID key, boolean sentBefore, UnaryOperator<UpdateTableRequest> amend) {}

    private final Sender sender;

    public RestAdapter(Sender sender) {
        this.sender = sender;
    }

    /** Runs a call to Iceberg's catalog that sends one change, and gives that change this key and these amendments. */
    public static <T extends @Nullable Object> T under(
            UUID key, boolean sentBefore, UnaryOperator<UpdateTableRequest> amend, Supplier<T> change) {
        IMPOSED.set(new Imposed(key, sentBefore, amend));
        try {
            return change.get();
        } finally {
            IMPOSED.remove();
        }
    }

    @Override
    public RESTClient withAuthSession(AuthSession session) {
        return new RestAdapter(sender.with(session));
    }

    @Override
    protected HTTPRequest buildRequest(
            HTTPRequest.HTTPMethod method,
            String path,
            @Nullable Map<String, String> query,
            @Nullable Map<String, String> headers,
            @Nullable Object body) {
        Map<String, String> all = new HashMap<>(headers == null ? Map.of() : headers);
        all.put("Content-Type", body instanceof Map ? Call.FORM : "application/json");
        boolean isChange = method == HTTPRequest.HTTPMethod.DELETE
                || (method == HTTPRequest.HTTPMethod.POST && !(body instanceof Map));
        if (isChange) {
            // Iceberg sends a key of its own only from 1.11.
            all.putIfAbsent(
                    Headers.KEY, Keys.mint(System.currentTimeMillis(), RANDOM).toString());
            all.put(Headers.REBASE, "false");
        }
        Imposed imposed = IMPOSED.get();
        return ImmutableHTTPRequest.builder()
                .baseUri(sender.nodes().seeds().get(0))
                .method(method)
                .path(path)
                .queryParameters(query == null ? Map.of() : query)
                .headers(HTTPHeaders.of(all))
                .body(imposed != null && body instanceof UpdateTableRequest change ? imposed.amend.apply(change) : body)
                .build();
    }

    @Override
    protected <T extends RESTResponse> @Nullable T execute(
            HTTPRequest request,
            @Nullable Class<T> type,
            Consumer<ErrorResponse> errorHandler,
            Consumer<Map<String, String>> responseHeaders) {
        Answer answer = send(request);
        Map<String, String> anyCase = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        anyCase.putAll(answer.headers());
        responseHeaders.accept(anyCase);
        answer.orThrow(errorHandler);
        return type == null || answer.body().length == 0 ? null : Responses.read(type, answer);
    }

    /** The connections belong to whoever made the sender. */
    @Override
    public void close() {}

    private Answer send(HTTPRequest request) {
        URI target = request.requestUri();
        String address = target.toString();
        for (URI seed : sender.nodes().seeds()) {
            if (address.startsWith(seed + "/")) {
                Call call = call(request, seed);
                Imposed imposed = IMPOSED.get();
                return imposed == null || !call.isChange()
                        ? sender.send(call)
                        : sender.send(call.with(Map.of(Headers.KEY, imposed.key.toString())), imposed.sentBefore);
            }
        }
        URI server = URI.create(target.getScheme() + "://" + target.getRawAuthority());
        return sender.sendOutside(server, call(request, server));
    }

    private static Call call(HTTPRequest request, URI base) {
        Map<String, String> headers = new HashMap<>();
        request.headers().entries().forEach(header -> headers.put(header.name(), header.value()));
        String path = request.requestUri().toString().substring(base.toString().length());
        String body = request.encodedBody();
        return new Call(
                request.method().name(),
                path.replaceFirst("^/", ""),
                headers,
                body == null ? new byte[0] : body.getBytes(UTF_8),
                null);
    }
}
