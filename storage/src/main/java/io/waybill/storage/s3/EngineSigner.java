package io.waybill.storage.s3;

import java.net.URI;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Signs engines' requests to S3 as the identity with which the node reaches storage. Its caller decides which. */
public final class EngineSigner {
    private final Signer signer;
    private final List<URI> endpoints;

    public record Signed(String uri, Map<String, String> headers) {}

    /** @param enginesEndpoint where engines reach the same store, if the node reaches it elsewhere */
    public EngineSigner(Map<String, String> storage, @Nullable String enginesEndpoint) {
        S3Settings settings = S3Settings.ofIdentity(storage);
        List<URI> all = new ArrayList<>(settings.endpoints());
        if (enginesEndpoint != null) {
            all.add(S3Settings.endpoint(enginesEndpoint));
        }
        if (all.contains(URI.create("https://s3.us-east-1.amazonaws.com"))) {
            all.add(URI.create("https://s3.amazonaws.com"));
        }
        this.signer = new Signer(settings.credentials(), settings.region());
        this.endpoints = List.copyOf(all);
    }

    /** The addresses at which the store is known to take a path's first segment for the bucket. */
    public List<URI> endpoints() {
        return endpoints;
    }

    /**
     * Encodes the path and parameters afresh, so that the store reads just what the caller has judged.
     *
     * @param origin gives the scheme, host and port
     * @param headers in lower case; the signature covers all of them
     */
    public Signed sign(
            String method,
            URI origin,
            String path,
            Map<String, String> parameters,
            Map<String, String> headers,
            Instant now) {
        String encoded = S3Request.PATH.escape(path);
        String query = S3Request.queryOf(parameters);
        Map<String, String> covered = new HashMap<>(headers);
        covered.put("host", origin.getRawAuthority());
        Map<String, String> signed = Signer.sign(
                method,
                encoded,
                query,
                covered,
                headers.getOrDefault("x-amz-content-sha256", "UNSIGNED-PAYLOAD"),
                signer.stampAt(now).join());
        signed.remove("host");
        return new Signed(origin + encoded + (query.isEmpty() ? "" : "?" + query), signed);
    }
}
