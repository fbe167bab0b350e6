package io.waybill.server.security;

import com.google.common.hash.HashCode;
import io.waybill.protocol.Problem;
import io.waybill.server.http.Rejection;
import io.waybill.server.security.Grant.Level;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** All principals and grants as of one log position. They are in memory, so a check never leaves the event loop. */
final class Rules {
    /** The principal whose secret is in the nodes' settings. It may do anything. */
    static final String ADMIN = "admin";

    private final Map<String, HashCode> secrets;
    private final List<Grant> grants;
    private final Map<Holding, Level> levels = new HashMap<>();

    private record Holding(String principal, Scope scope) {}

    /** @param secrets the SHA-256 of each principal's secret */
    Rules(Map<String, HashCode> secrets, List<Grant> grants) {
        this.secrets = secrets;
        this.grants = grants;
        levels.put(new Holding(ADMIN, Scope.CATALOG), Level.ADMIN);
        for (Grant grant : grants) {
            levels.put(new Holding(grant.principal(), grant.scope()), grant.level());
            for (Scope above = grant.scope().parent(); above != null; above = above.parent()) {
                levels.putIfAbsent(new Holding(grant.principal(), above), Level.NONE);
            }
        }
    }

    Map<String, HashCode> secrets() {
        return secrets;
    }

    List<Grant> grants() {
        return grants;
    }

    boolean allows(String principal, Level needed, Scope target) {
        if (needed == Level.NONE) {
            return levels.containsKey(new Holding(principal, target)) || allows(principal, Level.READ, target);
        }
        for (Scope scope = target; scope != null; scope = scope.parent()) {
            if (levels.getOrDefault(new Holding(principal, scope), Level.NONE).compareTo(needed) >= 0) {
                return true;
            }
        }
        return false;
    }

    void require(Grant need) {
        if (!allows(need.principal(), need.level(), need.scope())) {
            throw new Rejection(Problem.FORBIDDEN, need.describeLack());
        }
    }
}
