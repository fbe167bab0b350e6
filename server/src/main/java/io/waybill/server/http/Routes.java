package io.waybill.server.http;

import static java.util.Objects.requireNonNullElseGet;

import com.google.common.base.Splitter;
import io.waybill.protocol.Problem;
import io.waybill.protocol.WarehouseId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Matches paths to routes. It splits before it decodes and never normalizes, so "a/b" and ".." are just names. */
final class Routes {
    private static final String API = "/v1/";

    private final Node root = new Node();

    record Match(Route route, Map<String, String> variables) {}

    /** The routes whose paths begin alike. A step is a literal segment or a variable. */
    private static final class Node {
        final Map<String, Node> literals = new HashMap<>();
        final Map<String, Template> byMethod = new HashMap<>();

        @Nullable
        Node variable;
    }

    /** @param variables their names, in the path's order */
    private record Template(Route route, List<String> variables) {}

    Routes(List<Route> routes) {
        routes.forEach(this::add);
    }

    Match match(String method, String path, boolean plusIsSpace) {
        int endOfPrefix = path.startsWith(API) ? path.indexOf('/', API.length()) : -1;
        String prefix = endOfPrefix < 0 ? "" : path.substring(API.length(), endOfPrefix);
        boolean hasPrefix = !prefix.isEmpty() && WarehouseId.ofPrefix(prefix) != null;
        List<String> values = new ArrayList<>(2);
        Template found = find(root, method, hasPrefix ? API + path.substring(endOfPrefix + 1) : path, 0, values);
        if (found == null) {
            throw new Rejection(Problem.NOT_FOUND, "There is no endpoint %s %s".formatted(method, path));
        }
        Map<String, String> variables = HashMap.newHashMap(3);
        for (int i = 0; i < values.size(); i++) {
            variables.put(found.variables.get(i), Urls.decode(values.get(i), plusIsSpace));
        }
        if (hasPrefix) {
            variables.put(Call.PREFIX, prefix);
        }
        return new Match(found.route, variables);
    }

    /** Tries a literal before a variable, and adds the segments that the variables of the match stand for. */
    private static @Nullable Template find(Node node, String method, String path, int start, List<String> values) {
        if (start > path.length()) {
            return node.byMethod.get(method);
        }
        int end = Urls.indexOrEnd(path, '/', start, path.length());
        String segment = path.substring(start, end);
        Node literal = node.literals.get(segment);
        Template found = literal == null ? null : find(literal, method, path, end + 1, values);
        if (found == null && node.variable != null && !segment.isEmpty()) {
            values.add(segment);
            found = find(node.variable, method, path, end + 1, values);
            if (found == null) {
                values.removeLast();
            }
        }
        return found;
    }

    private void add(Route route) {
        Node node = root;
        List<String> variables = new ArrayList<>();
        for (String segment : Splitter.on('/').split(route.path())) {
            if (segment.startsWith("{")) {
                // Handlers ask by constants, which then compare at once.
                variables.add(segment.substring(1, segment.length() - 1).intern());
                node.variable = requireNonNullElseGet(node.variable, Node::new);
                node = node.variable;
            } else {
                node = node.literals.computeIfAbsent(segment, _ -> new Node());
            }
        }
        node.byMethod.putIfAbsent(route.method(), new Template(route, variables));
    }
}
