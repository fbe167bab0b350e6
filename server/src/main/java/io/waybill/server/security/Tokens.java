package io.waybill.server.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.supplyAsync;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.hash.HashCode;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jose.crypto.MACVerifier;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jwt.JWT;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.JWTParser;
import com.nimbusds.jwt.PlainJWT;
import com.nimbusds.jwt.SignedJWT;
import io.waybill.catalog.Principal;
import io.waybill.protocol.Problem;
import io.waybill.server.http.Rejection;
import io.waybill.server.http.Threads;
import io.waybill.server.security.RuleRows.Account;
import java.text.ParseException;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Issues bearer tokens, and finds out whose a token is. Every node derives the same signing key from the admin secret. */
final class Tokens {
    private static final String ISSUER = "waybill";
    private static final String SECRET_CLAIM = "secret";
    /** In a token that was had by exchange: when it ends, which is later than its {@code exp}. */
    private static final String END_CLAIM = "end";

    private static final String USER_CLAIM = "user";

    private final Cache<String, Bearer> verified = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(32 << 20)
            .weigher((String token, Bearer _) -> token.length())
            .expireAfterWrite(Duration.ofMinutes(5))
            .build();
    private final HashFunction keyed;
    private final HashCode adminSecret;
    private final Duration lifetime;
    private final LongSupplier nowMillis;
    private final @Nullable Oidc oidc;

    /**
     * What a token with a good signature says.
     *
     * @param dueAtMillis when its holder should log in again
     * @param secretMark ties one of our tokens to the secret that bought it; null in a provider's token
     * @param signer the provider's key that signed it; null in one of ours
     * @param user whom the principal said that it acts for. Only the audit log goes by it
     */
    record Bearer(
            String principal,
            List<String> groups,
            long notBeforeMillis,
            long dueAtMillis,
            long expiresAtMillis,
            @Nullable String secretMark,
            @Nullable JWK signer,
            @Nullable String user) {
        /** All that the token itself says of its principal. */
        Principal claimed() {
            return new Principal(principal, principal, 0, groups);
        }
    }

    record Issued(String token, Duration lifetime) {}

    Tokens(String adminSecret, Duration lifetime, LongSupplier nowMillis, @Nullable Oidc oidc) {
        this.keyed = Hashing.hmacSha256(adminSecret.getBytes(UTF_8));
        this.adminSecret = hash(adminSecret);
        this.lifetime = lifetime;
        this.nowMillis = nowMillis;
        this.oidc = oidc;
    }

    /** Secrets are long and random, so a fast hash is enough. */
    static HashCode hash(String secret) {
        return Hashing.sha256().hashString(secret, UTF_8);
    }

    private HashCode derive(String purpose) {
        return keyed.hashString(purpose, UTF_8);
    }

    String requireSecret(Rules rules, String principal, String secret) {
        if (!hash(secret).equals(secretOf(rules, principal))) {
            throw refusal("The client's id or secret is wrong");
        }
        return principal;
    }

    Issued issue(Rules rules, String principal, @Nullable String user) {
        return new Issued(sign(claims(rules, principal, user, now(rules) + lifetime.toMillis())), lifetime);
    }

    /** A node that cannot trust its rules may have the time of an empty or old disk too, so its own clock counts. */
    private long now(Rules rules) {
        long now = nowMillis.getAsLong();
        return rules.equals(RuleBook.ONLY_ADMIN) ? Math.max(now, System.currentTimeMillis()) : now;
    }

    /**
     * Without the secret, a token buys at most one more lifetime. The new one keeps the old {@code exp}, since Iceberg's
     * Java client sends its secret only once that has passed.
     */
    Issued exchange(Rules rules, Bearer bearer, @Nullable String user) {
        String principal = requireValid(rules, bearer).name();
        long now = now(rules);
        long end = Math.min(now, bearer.dueAtMillis()) + lifetime.toMillis();
        return new Issued(
                sign(claims(rules, principal, user, bearer.dueAtMillis()).claim(END_CLAIM, end)),
                Duration.ofMillis(Math.max(0, end - now)));
    }

    private JWTClaimsSet.Builder claims(Rules rules, String principal, @Nullable String user, long dueAtMillis) {
        return new JWTClaimsSet.Builder()
                .issuer(ISSUER)
                .subject(principal)
                .expirationTime(Date.from(Instant.ofEpochMilli(dueAtMillis)))
                .claim(USER_CLAIM, user)
                .claim(SECRET_CLAIM, secretMark(rules, principal));
    }

    private String sign(JWTClaimsSet.Builder claims) {
        try {
            SignedJWT token = new SignedJWT(new JWSHeader(JWSAlgorithm.HS256), claims.build());
            token.sign(new MACSigner(derive("tokens").asBytes()));
            return token.serialize();
        } catch (JOSEException e) {
            throw new IllegalStateException(e);
        }
    }

    /** Checks the signature: once for each token, and again if the provider withdraws its key. */
    CompletableFuture<Bearer> read(String token) {
        Bearer known = verified.getIfPresent(token);
        if (known == null) {
            return verifyAndKeep(token);
        }
        return oidc == null || known.signer() == null
                ? completedFuture(known)
                : oidc.stillPublishes(known.signer())
                        .thenCompose(holds -> holds ? completedFuture(known) : verifyAndKeep(token));
    }

    private CompletableFuture<Bearer> verifyAndKeep(String token) {
        return supplyAsync(() -> verify(token), Threads.VIRTUAL).thenApply(bearer -> {
            verified.put(token, bearer);
            return bearer;
        });
    }

    /** Returns the principal, if the token holds now. */
    Principal requireValid(Rules rules, Bearer bearer) {
        long now = now(rules);
        if (now >= bearer.expiresAtMillis() || now < bearer.notBeforeMillis()) {
            throw refusal(now < bearer.notBeforeMillis() ? "The token is not valid yet" : "The token has expired");
        }
        if (bearer.secretMark() != null && !bearer.secretMark().equals(secretMark(rules, bearer.principal()))) {
            throw ended();
        }
        Account account = rules.accounts().get(bearer.principal());
        return account == null ? bearer.claimed() : account.principal();
    }

    private Bearer verify(String text) {
        try {
            SignedJWT token = parse(text);
            JWTClaimsSet claims = token.getJWTClaimsSet();
            if (oidc != null && !ISSUER.equals(claims.getIssuer())) {
                return oidc.verify(token);
            }
            if (token.verify(new MACVerifier(derive("tokens").asBytes()))) {
                long due = claims.getExpirationTime().toInstant().toEpochMilli();
                long end = Objects.requireNonNullElse(claims.getLongClaim(END_CLAIM), due);
                return new Bearer(
                        claims.getSubject(),
                        List.of(),
                        0,
                        due,
                        end,
                        claims.getStringClaim(SECRET_CLAIM),
                        null,
                        claims.getStringClaim(USER_CLAIM));
            }
            throw refusal("The token's signature is wrong");
        } catch (ParseException | JOSEException | IllegalArgumentException e) {
            throw refusal("The token is not a JWT from this catalog or its OIDC provider");
        }
    }

    /**
     * The user that a token names, on its holder's word alone: the subject of an unsigned JWT, as Trino sends for each query,
     * or the user in one of ours.
     */
    static @Nullable String userIn(String token) {
        try {
            JWT parsed = JWTParser.parse(token);
            JWTClaimsSet claims = parsed.getJWTClaimsSet();
            String user = parsed instanceof PlainJWT ? claims.getSubject() : claims.getStringClaim(USER_CLAIM);
            return user == null ? null : AuditLine.bounded(user);
        } catch (ParseException | RuntimeException _) {
            return null;
        }
    }

    private static SignedJWT parse(String text) throws ParseException {
        try {
            SignedJWT token = SignedJWT.parse(text);
            var _ = token.getJWTClaimsSet();
            return token;
        } catch (RuntimeException e) {
            // The library lets some malformed tokens through to a null.
            throw new ParseException(e.toString(), 0);
        }
    }

    private String secretMark(Rules rules, String principal) {
        HashCode secret = secretOf(rules, principal);
        return secret == null ? "" : Long.toHexString(secret.asLong());
    }

    private @Nullable HashCode secretOf(Rules rules, String principal) {
        Account account = rules.accounts().get(principal);
        return principal.equals(Rules.ADMIN) ? adminSecret : account == null ? null : account.secret();
    }

    static Rejection ended() {
        return refusal("The token's principal was removed, or has a new secret");
    }

    static Rejection refusal(String reason) {
        return new Rejection(Problem.NOT_AUTHORIZED, reason);
    }
}
