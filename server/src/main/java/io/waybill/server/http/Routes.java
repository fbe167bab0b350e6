package io.waybill.server.http;

import static java.util.stream.Collectors.groupingBy;

import com.google.common.base.Splitter;
import io.waybill.protocol.Problem;
import io.waybill.protocol.WarehouseId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Matches paths to routes. It splits before it decodes and never normalizes, so "a/b" and ".." are just names. */
final class Routes {
    private static final Splitter SEGMENTS = Splitter.on('/');

    private final Map<Integer, List<Template>> byLength;

    record Match(Route route, Map<String, String> variables) {}

    private record Template(Route route, List<String> segments) {
        boolean matches(List<String> path) {
            for (int i = segments.size() - 1; i >= 0; i--) {
                if (isVariable(i) ? path.get(i).isEmpty() : !segments.get(i).equals(path.get(i))) {
                    return false;
                }
            }
            return true;
        }

        Match bind(List<String> path, boolean plusIsSpace) {
            Map<String, String> variables = new HashMap<>();
            for (int i = 0; i < segments.size(); i++) {
                if (isVariable(i)) {
                    String name = segments.get(i).substring(1, segments.get(i).length() - 1);
                    variables.put(name, Urls.decode(path.get(i), plusIsSpace));
                }
            }
            return new Match(route, variables);
        }

        private boolean isVariable(int index) {
            return segments.get(index).startsWith("{");
        }
    }

    Routes(List<Route> routes) {
        byLength = routes.stream()
                .map(route -> new Template(route, SEGMENTS.splitToList(route.path())))
                .collect(groupingBy(template -> template.segments().size()));
    }

    Match match(String method, String path, boolean plusIsSpace) {
        List<String> segments = SEGMENTS.splitToList(path);
        if (segments.size() > 3 && segments.get(1).equals("v1") && isPrefix(segments.get(2))) {
            List<String> rest = new ArrayList<>(segments);
            String prefix = rest.remove(2);
            Match match = match(method, path, rest, plusIsSpace);
            match.variables.put(Call.PREFIX, prefix);
            return match;
        }
        return match(method, path, segments, plusIsSpace);
    }

    private static boolean isPrefix(String segment) {
        return !segment.isEmpty() && WarehouseId.ofPrefix(segment) != null;
    }

    private Match match(String method, String path, List<String> segments, boolean plusIsSpace) {
        for (Template template : byLength.getOrDefault(segments.size(), List.of())) {
            if (template.route().method().equals(method) && template.matches(segments)) {
                return template.bind(segments, plusIsSpace);
            }
        }
        throw new Rejection(Problem.NOT_FOUND, "There is no endpoint %s %s".formatted(method, path));
    }
}
