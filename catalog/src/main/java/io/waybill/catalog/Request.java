package io.waybill.catalog;

import java.util.Map;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;

/**
 * One call to the catalog, free of its transport.
 *
 * @param namespace from the path, or empty
 * @param name the table, view or key in the path, or empty
 * @param parameters the decoded query
 */
public record Request(
        Operation operation,
        Namespace namespace,
        String name,
        Map<String, String> parameters,
        byte[] body,
        Caller caller) {

    public TableIdentifier table() {
        return TableIdentifier.of(namespace, name);
    }

    public Request by(Caller other) {
        return new Request(operation, namespace, name, parameters, body, other);
    }

    /** Whether a parameter is true, in any letter case. */
    public boolean flag(String parameter) {
        return Boolean.parseBoolean(parameters.get(parameter));
    }
}
