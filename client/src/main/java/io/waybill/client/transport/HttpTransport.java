package io.waybill.client.transport;

import java.io.Closeable;
import java.io.IOException;
import java.net.URI;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import javax.net.ssl.HostnameVerifier;
import org.apache.hc.client5.http.classic.methods.HttpUriRequestBase;
import org.apache.hc.client5.http.config.ConnectionConfig;
import org.apache.hc.client5.http.config.RequestConfig;
import org.apache.hc.client5.http.impl.classic.CloseableHttpClient;
import org.apache.hc.client5.http.impl.classic.HttpClients;
import org.apache.hc.client5.http.impl.io.PoolingHttpClientConnectionManager;
import org.apache.hc.client5.http.impl.io.PoolingHttpClientConnectionManagerBuilder;
import org.apache.hc.client5.http.ssl.DefaultClientTlsStrategy;
import org.apache.hc.client5.http.ssl.HostnameVerificationPolicy;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.Header;
import org.apache.hc.core5.http.HttpEntity;
import org.apache.hc.core5.http.io.entity.ByteArrayEntity;
import org.apache.hc.core5.http.io.entity.EntityUtils;
import org.apache.hc.core5.reactor.ssl.SSLBufferMode;
import org.apache.hc.core5.util.TimeValue;
import org.apache.hc.core5.util.Timeout;
import org.apache.iceberg.common.DynConstructors;
import org.apache.iceberg.rest.auth.TLSConfigurer;
import org.apache.iceberg.util.PropertyUtil;

/** Blocking HTTP over pooled connections, so that a request costs no thread and no hand-off. */
public final class HttpTransport implements Transport, Closeable {
    private final PoolingHttpClientConnectionManager pool;
    private final CloseableHttpClient http;

    public HttpTransport(Map<String, String> properties) {
        // Generous: a request that queued here behind a frozen node's could not be told from a slow one.
        int connections = PropertyUtil.propertyAsInt(properties, "rest.client.connections-per-route", 4096);
        long connectMillis = PropertyUtil.propertyAsLong(properties, "rest.client.connection-timeout-ms", 3000);
        pool = PoolingHttpClientConnectionManagerBuilder.create()
                .setMaxConnPerRoute(connections)
                .setMaxConnTotal(Integer.MAX_VALUE)
                .setDefaultConnectionConfig(ConnectionConfig.custom()
                        .setConnectTimeout(Timeout.ofMilliseconds(connectMillis))
                        .build())
                .setTlsSocketStrategy(tls(properties))
                .build();
        http = HttpClients.createMinimal(pool);
    }

    @Override
    public Answer send(Attempt attempt) throws IOException {
        Call call = attempt.call();
        var request = new HttpUriRequestBase(call.method(), URI.create(attempt.node() + "/" + call.path()));
        Timeout timeout = Timeout.of(attempt.timeout());
        request.setConfig(RequestConfig.custom()
                .setConnectionRequestTimeout(timeout)
                .setResponseTimeout(timeout)
                .build());
        request.addHeader("Accept-Encoding", "gzip");
        call.headers().forEach(request::addHeader);
        if (call.body().length > 0) {
            request.setEntity(new ByteArrayEntity(call.body(), null));
        }
        attempt.abandoned().thenRun(request::cancel);
        try {
            return http.execute(request, HttpTransport::read);
        } catch (IllegalStateException e) {
            // How the library reports a cancellation that falls between two of its steps.
            if (request.isCancelled()) {
                throw new IOException("Abandoned", e);
            }
            throw e;
        }
    }

    /** Closes the sockets but stays usable, because Flink goes on with a table after closing its catalog. */
    @Override
    public void close() throws IOException {
        pool.closeIdle(TimeValue.ZERO_MILLISECONDS);
    }

    private static Answer read(ClassicHttpResponse response) throws IOException {
        Map<String, String> headers = new HashMap<>();
        for (Header header : response.getHeaders()) {
            headers.put(header.getName().toLowerCase(Locale.ROOT), header.getValue());
        }
        HttpEntity entity = response.getEntity();
        return new Answer(response.getCode(), headers, entity == null ? new byte[0] : EntityUtils.toByteArray(entity));
    }

    /** As in Iceberg's own client: the JVM's {@code javax.net.ssl.*} settings, unless a configurer is named. */
    private static DefaultClientTlsStrategy tls(Map<String, String> properties) {
        String configurerClass = properties.get("rest.client.tls.configurer-impl");
        if (configurerClass == null) {
            return DefaultClientTlsStrategy.createSystemDefault();
        }
        TLSConfigurer configurer = DynConstructors.builder(TLSConfigurer.class)
                .impl(configurerClass)
                .<TLSConfigurer>build()
                .newInstance();
        configurer.initialize(properties);
        HostnameVerifier verifier = configurer.hostnameVerifier();
        return new DefaultClientTlsStrategy(
                configurer.sslContext(),
                configurer.supportedProtocols(),
                configurer.supportedCipherSuites(),
                SSLBufferMode.STATIC,
                verifier == null ? HostnameVerificationPolicy.BUILTIN : HostnameVerificationPolicy.CLIENT,
                verifier);
    }
}
