package io.waybill.storage.s3;

import com.google.common.escape.Escaper;
import com.google.common.net.InetAddresses;
import com.google.common.net.PercentEscaper;
import io.netty.handler.codec.http.HttpMethod;
import java.net.InetAddress;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A request in the form that is both signed and sent. Header names are lower case.
 *
 * @param lastAddress where its latest try went, which the next one avoids
 */
record S3Request(
        HttpMethod method,
        URI endpoint,
        String host,
        String path,
        String query,
        SortedMap<String, String> headers,
        List<byte[]> body,
        AtomicReference<@Nullable InetAddress> lastAddress) {
    private static final Pattern SUBDOMAIN = Pattern.compile("[a-z0-9-]+");
    static final Escaper PATH = new PercentEscaper("-_.~/", false);
    private static final Escaper PARAMETER = new PercentEscaper("-_.~", false);

    static S3Request of(
            HttpMethod method,
            URI endpoint,
            boolean pathStyle,
            S3Location location,
            Map<String, String> parameters,
            Map<String, String> headers,
            List<byte[]> body) {
        // As in the AWS SDK: an address has no subdomains, and a dotted name would not match the certificate.
        boolean inPath = pathStyle
                || InetAddresses.isUriInetAddress(endpoint.getHost())
                || !SUBDOMAIN.matcher(location.bucket()).matches();
        String prefix = inPath ? "" : location.bucket() + ".";
        String path = (inPath ? "/" + location.bucket() : "") + "/" + PATH.escape(location.key());
        String query = queryOf(parameters);
        SortedMap<String, String> all = new TreeMap<>(headers);
        all.put("host", prefix + endpoint.getRawAuthority());
        return new S3Request(
                method, endpoint, prefix + endpoint.getHost(), path, query, all, body, new AtomicReference<>());
    }

    static String queryOf(Map<String, String> parameters) {
        return parameters.isEmpty()
                ? ""
                : new TreeMap<>(parameters)
                        .entrySet().stream()
                                .map(parameter -> parameter.getKey() + "=" + PARAMETER.escape(parameter.getValue()))
                                .collect(Collectors.joining("&"));
    }

    boolean hasBody() {
        return method.equals(HttpMethod.PUT) || method.equals(HttpMethod.POST);
    }

    long length() {
        long length = 0;
        for (byte[] block : body) {
            length += block.length;
        }
        return length;
    }

    boolean secure() {
        return endpoint.getScheme().equals("https");
    }

    int port() {
        return endpoint.getPort() >= 0 ? endpoint.getPort() : secure() ? 443 : 80;
    }

    String target() {
        return query.isEmpty() ? path : path + "?" + query;
    }
}
