package io.waybill.server.security;

import static io.waybill.server.security.Grant.Level.ADMIN;
import static io.waybill.server.security.Grant.Level.NONE;
import static io.waybill.server.security.Grant.Level.READ;
import static io.waybill.server.security.Grant.Level.WRITE;

import com.google.common.base.Ascii;
import io.waybill.catalog.Clearance.Proviso;
import io.waybill.catalog.Operation;
import io.waybill.catalog.Request;
import io.waybill.protocol.Problem;
import io.waybill.server.http.Rejection;
import io.waybill.server.security.Grant.Level;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The grants that each operation needs. */
final class Needs {
    private static final int MAX_REASON = 300;

    private final Request request;

    private Needs(Request request) {
        this.request = request;
    }

    /** @throws Rejection if the body does not say what the request is about */
    static List<Grant> of(Request request) {
        try {
            return new Needs(request).list();
        } catch (IOException | RuntimeException e) {
            throw new Rejection(
                    Problem.BAD_REQUEST,
                    "The body does not name what it changes: "
                            + Ascii.truncate(String.valueOf(e.getMessage()), MAX_REASON, "..."));
        }
    }

    /** A lesser grant that does in place of a needed one, if the catalog finds the proviso true. */
    record Alternative(Grant grant, Proviso proviso) {}

    static @Nullable Alternative alternativeTo(Grant need, Operation operation) {
        return switch (operation) {
            case COMMIT_TABLE, APPEND, COMMIT_TRANSACTION, APPEND_TRANSACTION ->
                new Alternative(new Grant(need.principal(), Level.APPEND, need.scope()), Proviso.ONLY_APPENDS);
            case DROP_TABLE, DROP_VIEW, RENAME_TABLE, RENAME_VIEW ->
                new Alternative(new Grant(need.principal(), WRITE, need.scope()), Proviso.IS_CREATOR);
            default -> null;
        };
    }

    /** Whether a change for which {@code write} is enough could loosen a table's protection, which only an admin may. */
    static boolean mayLoosen(Grant need, Operation operation) {
        return switch (operation) {
            case COMMIT_TABLE, COMMIT_TRANSACTION, PUBLISH, CREATE_TABLE, RENAME_TABLE -> need.level() == WRITE;
            default -> false;
        };
    }

    private List<Grant> list() throws IOException {
        List<String> levels = List.of(request.namespace().levels());
        Scope path = new Scope(levels, request.name());
        byte[] body = request.body();
        return switch (request.operation()) {
            case LOOK_UP_KEY -> List.of();
            case LIST_NAMESPACES -> List.of(need(NONE, parent()));
            case LOAD_NAMESPACE, NAMESPACE_EXISTS, LIST_TABLES, LIST_VIEWS -> List.of(need(NONE, path));
            case LOAD_TABLE, LOAD_CHANGES, LOAD_HISTORY, TABLE_EXISTS, LOAD_VIEW, VIEW_EXISTS ->
                List.of(need(READ, path));
            case PLAN_SCAN, FETCH_SCAN_TASKS, FETCH_PLAN, CANCEL_PLAN -> List.of(need(READ, path));
            case COMMIT_TABLE, APPEND, REPLACE_VIEW -> List.of(need(WRITE, path));
            case SHOW_UPKEEP, SHOW_ERASURE -> List.of(need(READ, path));
            case LEASE_UPKEEP, RELEASE_UPKEEP, PAUSE_UPKEEP, ERASE_ROWS -> List.of(need(WRITE, path));
            case CREATE_TABLE, CREATE_VIEW -> List.of(need(WRITE, NamedScopes.tableIn(levels, body)));
            case COMMIT_TRANSACTION, APPEND_TRANSACTION, PUBLISH ->
                NamedScopes.tablesOfTransaction(body).stream()
                        .map(table -> need(WRITE, table))
                        .toList();
            case LOAD_TABLES ->
                NamedScopes.identifiers(body).stream()
                        .map(table -> need(READ, table))
                        .toList();
            case CREATE_NAMESPACE -> List.of(need(ADMIN, NamedScopes.namespace(body)));
            case UPDATE_NAMESPACE,
                    DROP_NAMESPACE,
                    DROP_TABLE,
                    UNDROP_TABLE,
                    ACCEPT_TABLE,
                    SHOW_COLLECTION,
                    UNREGISTER_TABLE,
                    DROP_VIEW -> List.of(need(ADMIN, path));
            case RENAME_TABLE, RENAME_VIEW ->
                List.of(
                        need(ADMIN, NamedScopes.identifier("source", body)),
                        need(WRITE, NamedScopes.identifier("destination", body)));
            // A metadata file can name any location.
            case REGISTER_TABLE, REGISTER_VIEW ->
                List.of(need(ADMIN, Scope.CATALOG), need(ADMIN, NamedScopes.tableIn(levels, body)));
            case READ_METADATA_FILE, LIST_MIRRORS -> List.of(need(ADMIN, Scope.CATALOG));
            // These use the login that the nodes have at another catalog.
            case MIRROR_TABLE -> List.of(ofTheCluster(), need(ADMIN, NamedScopes.tableIn(levels, body)));
            case BORROW, CUT_OVER, CHECK_SOURCE, FORGET_SOURCE -> List.of(ofTheCluster());
        };
    }

    private Grant ofTheCluster() {
        return new Grant(request.caller().principal().name(), ADMIN, Scope.CATALOG);
    }

    private Scope parent() {
        String parent = request.parameters().getOrDefault("parent", "");
        return parent.isEmpty() ? Scope.CATALOG : new Scope(List.of(parent.split("\u001f", -1)), "");
    }

    /** In the request's warehouse. */
    private Grant need(Level level, Scope scope) {
        return new Grant(request.caller().principal().name(), level, scope.in(request.warehouse()));
    }
}
