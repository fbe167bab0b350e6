package io.waybill.harness.bench.client;

import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.iceberg.exceptions.RESTException;
import org.apache.iceberg.rest.RESTClient;
import org.apache.iceberg.rest.RESTRequest;
import org.apache.iceberg.rest.RESTResponse;
import org.apache.iceberg.rest.auth.AuthSession;
import org.apache.iceberg.rest.requests.ReportMetricsRequest;
import org.apache.iceberg.rest.responses.ErrorResponse;
import org.jspecify.annotations.Nullable;

/** Puts the requests of Iceberg's own HTTP client behind the {@link Balancer} and under the {@link Attempts}. */
final class GovernedRestClient extends ForwardingRestClient {
    private interface Call<T> {
        T make(String uri, Consumer<ErrorResponse> onError, Consumer<Map<String, String>> onHeaders);
    }

    private final Balancer balancer;
    private final int worker;
    private final Runnable restart;

    GovernedRestClient(RESTClient http, Balancer balancer, int worker, Runnable restart) {
        super(http);
        this.balancer = balancer;
        this.worker = worker;
        this.restart = restart;
    }

    @Override
    public <T extends RESTResponse> @Nullable T get(
            String path,
            Map<String, String> query,
            Class<T> type,
            Map<String, String> headers,
            Consumer<ErrorResponse> onError,
            Consumer<Map<String, String>> onHeaders) {
        Call<T> call =
                (uri, errors, replied) -> http.get(uri, query, type, headers, errors, replied.andThen(onHeaders));
        return Attempts.current().persist(request(path, call)).requireSuccess().body();
    }

    @Override
    public <T extends RESTResponse> @Nullable T post(
            String path,
            RESTRequest body,
            Class<T> type,
            Map<String, String> headers,
            Consumer<ErrorResponse> onError) {
        Supplier<Reply<T>> request =
                request(path, (uri, errors, replied) -> http.post(uri, body, type, headers, errors, replied));
        return (body instanceof ReportMetricsRequest
                        ? request.get()
                        : Attempts.current().commit(request, restart))
                .body();
    }

    private <T> Supplier<Reply<T>> request(String path, Call<T> call) {
        return () -> balancer.send(worker, path, false, (node, _) -> {
            Map<String, String> headers = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
            AtomicReference<ErrorResponse> failure = new AtomicReference<>();
            try {
                return new Reply<>(
                        200, headers::get, 0, call.make(node + "/" + path, failure::set, headers::putAll), "");
            } catch (RESTException e) {
                ErrorResponse error = failure.get();
                return error == null
                        ? Reply.none(e.getCause() == null ? e : e.getCause())
                        : new Reply<>(error.code(), headers::get, 0, null, String.valueOf(error.message()));
            }
        });
    }

    @Override
    public RESTClient withAuthSession(AuthSession session) {
        return new GovernedRestClient(http.withAuthSession(session), balancer, worker, restart);
    }
}
