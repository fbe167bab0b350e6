package io.waybill.server.security;

import com.google.common.base.Splitter;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import io.waybill.ledger.UnavailableException;
import io.waybill.server.security.ProviderKeys.Known;
import io.waybill.server.security.Tokens.Bearer;
import java.net.URL;
import java.text.ParseException;
import java.time.Duration;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Accepts the JWTs that an outside provider signs for this catalog. */
public final class Oidc {
    /** Sets the provider's names apart, so that it cannot speak for a principal with a secret. */
    static final String PREFIX = "oidc:";

    /** Sets its groups apart from the catalog's, and from every principal. */
    static final String GROUP_PREFIX = "oidc-group:";

    private static final Duration CLOCK_SKEW = Duration.ofMinutes(1);
    private static final Pattern TYPES = Pattern.compile("(?i)(application/)?(at\\+)?jwt");

    private final ProviderKeys keys;
    private final String issuer;
    private final String audience;
    private final String principalClaim;
    private final String groupsClaim;

    /** @param keys the provider's JWK set */
    public Oidc(
            String issuer,
            String audience,
            String principalClaim,
            String groupsClaim,
            URL keys,
            LongSupplier nanoTime) {
        this.issuer = issuer;
        this.audience = audience;
        this.principalClaim = principalClaim;
        this.groupsClaim = groupsClaim;
        this.keys = new ProviderKeys(keys, nanoTime);
    }

    /** May wait for the provider. Expiry is left to the caller, since the ledger's time is safer than this node's. */
    Bearer verify(SignedJWT token) throws ParseException {
        JWTClaimsSet claims = token.getJWTClaimsSet();
        if (!issuer.equals(claims.getIssuer()) || !claims.getAudience().contains(audience)) {
            throw Tokens.refusal(
                    "The token must have the issuer '%s' and the audience '%s'".formatted(issuer, audience));
        }
        JOSEObjectType type = token.getHeader().getType();
        if (type != null && !TYPES.matcher(type.getType()).matches()) {
            throw Tokens.refusal("The token's type must be JWT or at+jwt");
        }
        String name = claims.getStringClaim(principalClaim);
        if (name == null || name.isEmpty() || claims.getExpirationTime() == null) {
            throw Tokens.refusal("The token must have the claims '%s' and 'exp'".formatted(principalClaim));
        }
        long notBefore = claims.getNotBeforeTime() == null ? 0 : millis(claims.getNotBeforeTime());
        return new Bearer(
                Scope.requireName(PREFIX + name),
                groupsIn(claims),
                notBefore - CLOCK_SKEW.toMillis(),
                millis(claims.getExpirationTime()),
                millis(claims.getExpirationTime()),
                null,
                signerOf(token),
                null);
    }

    /** A claim of another shape gives no groups, and its token still counts. A dotted name may lead into an object. */
    private List<String> groupsIn(JWTClaimsSet claims) {
        Object claim = claims.getClaim(groupsClaim);
        if (claim == null) {
            claim = claims.getClaims();
            for (String field : Splitter.on('.').split(groupsClaim)) {
                claim = claim instanceof Map<?, ?> object ? object.get(field) : null;
            }
        }
        Stream<?> groups = claim instanceof List<?> list ? list.stream() : Stream.ofNullable(claim);
        return groups.filter(String.class::isInstance)
                .map(group -> GROUP_PREFIX + group)
                .distinct()
                .toList();
    }

    CompletableFuture<Boolean> stillPublishes(JWK key) {
        return keys.recent().thenApply(known -> known.keys().contains(key));
    }

    /** A key that is not known may be new, so only the provider's answer can refuse the token. */
    private JWK signerOf(SignedJWT token) {
        return signerAmong(keys.recent().join(), token).orElseGet(() -> {
            Known now = keys.fresh().join();
            return signerAmong(now, token)
                    .orElseThrow(() -> now.outage() == null
                            ? Tokens.refusal("The token is not signed with a key of the OIDC provider")
                            : new UnavailableException("Cannot fetch the OIDC provider's keys: " + now.outage()));
        });
    }

    private static Optional<JWK> signerAmong(Known known, SignedJWT token) {
        return known.keys().stream()
                .filter(key -> Signatures.isSignedWith(key, token))
                .findFirst();
    }

    private static long millis(Date time) {
        return time.toInstant().toEpochMilli();
    }
}
