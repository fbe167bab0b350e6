package io.waybill.server.credentials;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.supplyAsync;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.waybill.catalog.Reply;
import io.waybill.ledger.HeapShare;
import io.waybill.protocol.Problem;
import io.waybill.server.http.Call;
import io.waybill.server.http.Threads;
import io.waybill.storage.s3.EngineSigner;
import io.waybill.storage.s3.EngineSigner.Signed;
import io.waybill.tables.Refusal;
import io.waybill.tables.memory.SharedCaches;
import java.net.URI;
import java.time.Instant;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.iceberg.util.JsonUtil;

/**
 * Signs each of an engine's requests to storage, by Iceberg's remote signing protocol, for stores that have no STS. The
 * engine holds no keys at all, and every request is judged by the grants and directories of that moment.
 */
public final class Signing extends Mechanism {
    static final String SIGN = "sign";
    static final String DELETE = "sign/delete/{bucket}";

    /** Room for a batch of 1,000 keys of the greatest length. */
    private static final int MAX_BODY_BYTES = 2 << 20;

    private static final int BYTES_PER_HANDOUT = 2 << 10;

    private static final Pattern PATH_PREFIX = Pattern.compile("(/[\\w.~%/-]{0,1000}?[\\w.~-])/?");

    /** A handout holds nothing that expires. */
    private static final Instant FOR_EVER = Instant.parse("9999-01-01T00:00:00Z");

    private final EngineSigner signer;
    private final BatchDelete deletions;
    private final Terms terms;
    private final URI self;
    private final InstantSource clock;
    private final SharedCaches.Part<Permit, Handout> handouts;

    /** @param self this node's address */
    public Signing(
            EngineSigner signer,
            Consumer<String> deleteFile,
            Terms terms,
            URI self,
            SharedCaches caches,
            InstantSource clock) {
        this.handouts = caches.of(
                "handouts",
                () -> Caffeine.newBuilder()
                        .maximumSize(HeapShare.SIGNERS_HANDOUTS.bytes() / BYTES_PER_HANDOUT)
                        .executor(Runnable::run)
                        .<Object, Handout>build()
                        .asMap());
        this.signer = signer;
        this.deletions = new BatchDelete(deleteFile);
        this.terms = terms;
        this.self = self;
        this.clock = clock;
    }

    @Override
    String name() {
        return "remote-signing";
    }

    @Override
    Map<String, String> referral(Permit permit) {
        String endpoint = permit.endpoint(terms.warehouse(), SIGN);
        Map<String, String> config = new HashMap<>(permit.clientConfig());
        config.put("s3.remote-signing-enabled", "true");
        // Iceberg 1.10 and PyIceberg know only the second name. From 1.13 on it reads neither, and echoes the identity.
        config.put("signer.endpoint", endpoint);
        config.put("s3.signer.endpoint", endpoint);
        config.put("s3.signer", "S3V4RestSigner");
        config.put("py-io-impl", "pyiceberg.io.fsspec.FsspecFileIO");
        return config;
    }

    @Override
    CompletableFuture<Handout> handOut(Permit permit) {
        return completedFuture(handouts.computeIfAbsent(
                permit,
                _ -> Handout.of(
                        referral(permit),
                        permit.identity(),
                        terms.kmsKeys().of(permit.table().namespace()),
                        null,
                        FOR_EVER)));
    }

    @Override
    Map<String, BiFunction<Call, Permit, Reply>> posts() {
        return Map.of(
                SIGN,
                this::sign,
                DELETE,
                (call, permit) -> deletions.serve(
                        permit.inStorage(terms.buckets()),
                        call.variable("bucket"),
                        requireSmall(call).body()));
    }

    /** A client's {@link Permit#identity}: in the query of the endpoint that it was given, or else among its request's properties. */
    static CompletableFuture<Map<String, String>> identityIn(Call call) {
        boolean isNamed = call.query().containsKey(Permit.UUID) || call.query().containsKey(Permit.STAGED);
        return isNamed || !call.variable("bucket").isEmpty()
                ? completedFuture(call.query())
                : supplyAsync(() -> echoedIn(requireSmall(call).json()), Threads.VIRTUAL);
    }

    private static Map<String, String> echoedIn(JsonNode request) {
        return request.hasNonNull("properties")
                ? Refusal.ifInvalid(() -> JsonUtil.getStringMap("properties", request))
                : Map.of();
    }

    private Reply sign(Call call, Permit permit) {
        JsonNode json = requireSmall(call).json();
        StorageRequest request = Refusal.ifInvalid(
                () -> StorageRequest.parse(json, signer.endpoints()).sentTo(terms.buckets()));
        Signed signed = request.isBatchDelete()
                ? toThisNode(call, permit, request)
                : signer.sign(
                        request.method(),
                        request.origin(),
                        request.path(),
                        request.parameters(),
                        new SigningRules(
                                        permit.inStorage(terms.buckets()),
                                        terms.usableKeys(permit.table().namespace()))
                                .admit(request),
                        clock.instant());

        ObjectNode reply = JsonUtil.mapper().createObjectNode().put("uri", signed.uri());
        ObjectNode headers = reply.putObject("headers");
        signed.headers().forEach((name, value) -> headers.putArray(name).add(value));
        // Java's cache of signatures is shared by all principals in a process, and ignores headers.
        return Reply.json(reply).with("Cache-Control", "no-cache");
    }

    /** Only the caller is told this address and given its own token back, so its word for the host and the prefix is enough. */
    private Signed toThisNode(Call call, Permit permit, StorageRequest request) {
        String scheme = call.header("X-Forwarded-Proto", "").equals("https") ? "https" : self.getScheme();
        Matcher prefix = PATH_PREFIX.matcher(call.header("X-Forwarded-Prefix", ""));
        return new Signed(
                scheme + "://" + call.header("Host", self.getAuthority()) + (prefix.matches() ? prefix.group(1) : "")
                        + "/" + permit.endpoint(terms.warehouse(), "sign/delete/" + Permit.encode(request.bucket())),
                Map.of("authorization", "Bearer " + call.credentials("Bearer")));
    }

    private static Call requireSmall(Call call) {
        if (call.body().length > MAX_BODY_BYTES) {
            throw new Refusal(
                    Problem.TOO_LARGE, "A request to the signer is " + (MAX_BODY_BYTES >> 20) + " MB at most");
        }
        return call;
    }
}
