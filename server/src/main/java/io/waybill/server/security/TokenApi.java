package io.waybill.server.security;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.waybill.catalog.Reply;
import io.waybill.server.http.Call;
import io.waybill.server.http.Rejection;
import io.waybill.server.http.Route;
import io.waybill.server.http.Urls;
import io.waybill.server.security.Tokens.Bearer;
import java.net.URLDecoder;
import java.util.Base64;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import org.apache.iceberg.util.JsonUtil;
import org.jspecify.annotations.Nullable;

/** OAuth2 as Iceberg's clients use it: client credentials, and token exchange. With that the Java client renews, and Trino names a query's user. */
record TokenApi(Tokens tokens, RuleBook rules) {
    private static final String EXCHANGE = "urn:ietf:params:oauth:grant-type:token-exchange";

    Route route() {
        return Route.of("POST /v1/oauth/tokens", Route.Access.ANYONE, this::answer);
    }

    private Reply answer(Call call) {
        Map<String, String> form = Urls.parameters(new String(call.body(), ISO_8859_1));
        String type = form.getOrDefault("grant_type", "");
        if (!type.equals("client_credentials") && !type.equals(EXCHANGE)) {
            return error(400, "unsupported_grant_type", "grant_type must be client_credentials or " + EXCHANGE);
        }
        try {
            // Each use of a token is checked again, so old rules are enough to issue one for reading metrics.
            Tokens.Issued issued = rules.checkEvenAlone(login(call, form)).join();
            return Reply.json(object().put("access_token", issued.token())
                            .put("token_type", "bearer")
                            .put("issued_token_type", "urn:ietf:params:oauth:token-type:access_token")
                            .put("expires_in", issued.lifetime().toSeconds()))
                    .with("Cache-Control", "no-store");
        } catch (Rejection | CompletionException e) {
            Rejection rejection = Rejection.in(e);
            if (rejection == null) {
                throw e;
            }
            return error(401, "invalid_client", rejection.reason());
        }
    }

    /** Issues the token, by the rules that it is handed. */
    private Function<Rules, Tokens.Issued> login(Call call, Map<String, String> form) {
        String subject = form.get("subject_token");
        String user = subject == null ? null : Tokens.userIn(subject);
        String basic = call.credentials("Basic");
        if (!basic.isEmpty()) {
            String[] parts = decode(basic).split(":", 2);
            return withBasicSecret(formDecoded(parts[0]), parts.length == 2 ? parts[1] : "", user);
        }
        if (subject == null) {
            return withSecret(form.getOrDefault("client_id", ""), form.getOrDefault("client_secret", ""), null);
        }
        // The actor's grants count, since nothing vouches for the user.
        Bearer bearer = tokens.read(user == null ? subject : form.getOrDefault("actor_token", subject))
                .join();
        if (bearer.secretMark() == null) {
            throw Tokens.refusal("Only the OIDC provider renews its tokens: set oauth2-server-uri");
        }
        return current -> tokens.exchange(current, bearer, user);
    }

    private Function<Rules, Tokens.Issued> withSecret(String principal, String secret, @Nullable String user) {
        return current -> tokens.issue(current, tokens.requireSecret(current, principal, secret), user);
    }

    /** OAuth2 has clients form-encode both parts, and Iceberg's do not. No name holds a % or a +, but a secret may. */
    private Function<Rules, Tokens.Issued> withBasicSecret(String principal, String secret, @Nullable String user) {
        return current -> {
            try {
                return withSecret(principal, secret, user).apply(current);
            } catch (Rejection _) {
                return withSecret(principal, formDecoded(secret), user).apply(current);
            }
        };
    }

    private static String formDecoded(String text) {
        try {
            return URLDecoder.decode(text, UTF_8);
        } catch (IllegalArgumentException _) {
            return text;
        }
    }

    private static String decode(String basic) {
        try {
            return new String(Base64.getDecoder().decode(basic), UTF_8);
        } catch (IllegalArgumentException e) {
            throw Tokens.refusal("The Basic credentials are not Base64");
        }
    }

    private static Reply error(int status, String code, String description) {
        ObjectNode body = object().put("error", code).put("error_description", description);
        return new Reply(status, Map.of(), body.toString().getBytes(UTF_8), false);
    }

    private static ObjectNode object() {
        return JsonUtil.mapper().createObjectNode();
    }
}
