package io.waybill.server.security;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.KeySourceException;
import com.nimbusds.jose.jwk.source.JWKSourceBuilder;
import com.nimbusds.jose.jwk.source.RateLimitReachedException;
import com.nimbusds.jose.proc.BadJOSEException;
import com.nimbusds.jose.proc.DefaultJOSEObjectTypeVerifier;
import com.nimbusds.jose.proc.JWSVerificationKeySelector;
import com.nimbusds.jose.proc.SecurityContext;
import com.nimbusds.jose.util.DefaultResourceRetriever;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.nimbusds.jwt.proc.DefaultJWTProcessor;
import io.waybill.ledger.UnavailableException;
import io.waybill.server.security.Tokens.Bearer;
import java.net.URL;
import java.text.ParseException;
import java.time.Duration;
import java.util.Date;

/** Accepts the JWTs that an outside provider signs for this catalog. */
public final class Oidc {
    /** Sets the provider's names apart, so that it cannot speak for a principal with a secret. */
    static final String PREFIX = "oidc:";

    private static final Duration CLOCK_SKEW = Duration.ofMinutes(1);

    private final DefaultJWTProcessor<SecurityContext> signatures = new DefaultJWTProcessor<>();
    private final String issuer;
    private final String audience;
    private final String principalClaim;

    /** @param keys the provider's JWK set */
    public Oidc(String issuer, String audience, String principalClaim, URL keys) {
        this.issuer = issuer;
        this.audience = audience;
        this.principalClaim = principalClaim;
        signatures.setJWSKeySelector(new JWSVerificationKeySelector<>(
                JWSAlgorithm.Family.SIGNATURE,
                JWKSourceBuilder.create(keys, new DefaultResourceRetriever(5000, 5000, 1 << 20))
                        .refreshAheadCache(false)
                        .outageTolerant(true)
                        .build()));
        signatures.setJWSTypeVerifier(
                new DefaultJOSEObjectTypeVerifier<>(JOSEObjectType.JWT, new JOSEObjectType("at+jwt"), null));
        // The library would judge expiry by this node's clock. The ledger's time is safer.
        signatures.setJWTClaimsSetVerifier(null);
    }

    Bearer verify(SignedJWT token) throws ParseException, JOSEException {
        JWTClaimsSet claims = signedClaims(token);
        if (!issuer.equals(claims.getIssuer()) || !claims.getAudience().contains(audience)) {
            throw Tokens.refusal(
                    "The token must have the issuer '%s' and the audience '%s'".formatted(issuer, audience));
        }
        String name = claims.getStringClaim(principalClaim);
        if (name == null || claims.getExpirationTime() == null) {
            throw Tokens.refusal("The token must have the claims '%s' and 'exp'".formatted(principalClaim));
        }
        long notBefore = claims.getNotBeforeTime() == null ? 0 : millis(claims.getNotBeforeTime());
        return new Bearer(PREFIX + name, notBefore - CLOCK_SKEW.toMillis(), millis(claims.getExpirationTime()), null);
    }

    private JWTClaimsSet signedClaims(SignedJWT token) throws JOSEException {
        try {
            return signatures.process(token, null);
        } catch (BadJOSEException | RateLimitReachedException e) {
            throw Tokens.refusal("The token is not signed with a key of the OIDC provider");
        } catch (KeySourceException e) {
            throw new UnavailableException("Cannot fetch the OIDC provider's keys: " + e.getMessage());
        }
    }

    private static long millis(Date time) {
        return time.toInstant().toEpochMilli();
    }
}
