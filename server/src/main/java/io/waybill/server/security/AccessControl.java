package io.waybill.server.security;

import io.waybill.ledger.Ledger;
import io.waybill.server.api.Service;
import io.waybill.server.http.Gate;
import io.waybill.server.http.Route;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * What stands between a caller and the catalog.
 *
 * @param policy wraps the catalog
 * @param peerToken what this node shows to other nodes, or empty
 */
public record AccessControl(Gate gate, UnaryOperator<Service> policy, List<Route> routes, String peerToken) {
    public static AccessControl open(List<String> hostNames) {
        return new AccessControl(new OpenGate(hostNames), catalog -> catalog, List.of(), "");
    }

    /** Adds that the routes between nodes need a certificate from the cluster's authority. */
    public AccessControl withPeerCertificates() {
        Gate strict = (route, call) -> {
            if (route.access() == Route.Access.PEER && !call.certified()) {
                throw Tokens.refusal("This needs a node's certificate");
            }
            return gate.admit(route, call);
        };
        return new AccessControl(strict, policy, routes, peerToken);
    }

    public static AccessControl byTokens(
            Ledger ledger, String adminSecret, Duration tokenLifetime, @Nullable Oidc oidc) {
        RuleBook rules = new RuleBook(ledger);
        Tokens tokens = new Tokens(adminSecret, tokenLifetime, ledger::now, oidc);
        List<Route> routes = new ArrayList<>(new AccessApi(rules).routes());
        routes.add(new TokenApi(tokens, rules).route());
        return new AccessControl(
                new TokenGate(tokens, rules), catalog -> new Policy(rules, catalog), routes, tokens.peerToken());
    }
}
