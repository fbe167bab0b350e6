package io.waybill.cli.admin;

import io.waybill.cli.Terminal;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.exceptions.BadRequestException;
import org.apache.iceberg.exceptions.NoSuchNamespaceException;
import org.apache.iceberg.exceptions.RESTException;
import org.apache.iceberg.rest.RESTCatalog;
import org.apache.iceberg.view.BaseView;

/** Registers one catalog's tables and views in another. It keeps no state: what the target holds is how far it got. */
final class Import {
    static final int TABLES_AT_ONCE = 16;
    private static final Duration REPORT_EVERY = Duration.ofSeconds(1);
    private static final Pattern NO_SUCH_ROUTE = Pattern.compile("code: (405|501)");

    private enum Result {
        IMPORTED,
        ALREADY_THERE,
        FAILED
    }

    private final RESTCatalog source;
    private final RESTCatalog target;
    private final PrintWriter out;
    private final PrintWriter err;
    private final Map<TableIdentifier, Supplier<Result>> tables = new LinkedHashMap<>();
    private final Map<Result, Integer> counts = new EnumMap<>(Result.class);
    private final Renamed renamed;
    private final BiConsumer<Namespace, TableMetadata> requireRetention;
    private boolean namespaceFailed;
    private int done;
    private long reportedNanos = System.nanoTime();

    Import(
            RESTCatalog source,
            RESTCatalog target,
            BiConsumer<Namespace, TableMetadata> requireRetention,
            PrintWriter out,
            PrintWriter err) {
        this.source = source;
        this.target = target;
        this.requireRetention = requireRetention;
        this.out = out;
        this.err = err;
        this.renamed = new Renamed(source, target);
    }

    /** Returns whether every table in and under the namespace is now in the target. */
    boolean run(Namespace root) {
        out.println("Listing the tables.");
        for (int depth = 1; depth < root.length(); depth++) {
            copy(Namespace.of(Arrays.copyOf(root.levels(), depth)));
        }
        walk(root);
        try (ExecutorService workers = Executors.newFixedThreadPool(TABLES_AT_ONCE)) {
            tables.forEach((name, work) -> workers.execute(() -> count(attempt(name, work))));
        }
        report();
        return !namespaceFailed && done == tables.size() && !counts.containsKey(Result.FAILED);
    }

    private void walk(Namespace namespace) {
        if (!namespace.isEmpty()) {
            copy(namespace);
            source.listTables(namespace).forEach(name -> tables.put(name, () -> importTable(name)));
            viewsIn(namespace).forEach(name -> tables.put(name, () -> importView(name)));
        }
        for (Namespace child : source.listNamespaces(namespace)) {
            // A catalog without nested namespaces ignores the parent, and lists the top level again.
            if (child.length() > namespace.length()) {
                try {
                    walk(child);
                } catch (RuntimeException e) {
                    err.println(Terminal.safe("Namespace " + child + " is not imported in full: " + e.getMessage()));
                    namespaceFailed = true;
                }
            }
        }
    }

    /** A source that does not list its endpoints is asked all the same, and may not know the route. */
    private List<TableIdentifier> viewsIn(Namespace namespace) {
        try {
            return source.listViews(namespace);
        } catch (NoSuchNamespaceException | UnsupportedOperationException | RESTException e) {
            if (e instanceof RESTException
                    && !(e instanceof BadRequestException)
                    && !NO_SUCH_ROUTE.matcher(String.valueOf(e.getMessage())).find()) {
                throw e;
            }
            out.println(Terminal.safe("The source lists no views in " + namespace + ": " + e.getMessage()));
            return List.of();
        }
    }

    private void copy(Namespace namespace) {
        if (target.namespaceExists(namespace)) {
            return;
        }
        Map<String, String> properties = new HashMap<>(source.loadNamespaceMetadata(namespace));
        try {
            target.createNamespace(namespace, properties);
        } catch (BadRequestException e) {
            String location = properties.remove("location");
            if (location == null) {
                throw e;
            }
            target.createNamespace(namespace, properties);
            err.println(Terminal.safe("%s is copied without its location: %s".formatted(namespace, e.getMessage())));
        }
    }

    private Result attempt(TableIdentifier name, Supplier<Result> work) {
        try {
            return work.get();
        } catch (RuntimeException e) {
            err.println(Terminal.safe(name + ": " + e.getMessage()));
            return Result.FAILED;
        }
    }

    private Result importTable(TableIdentifier name) {
        TableMetadata original = metadataOf(source.loadTable(name));
        TableIdentifier copy = target.tableExists(name) ? name : renamed.tableFor(original);
        if (copy != null) {
            sayIfRenamed(name, copy);
            Copies.require(original, metadataOf(target.loadTable(copy)));
            return Result.ALREADY_THERE;
        }
        requireRetention.accept(name.namespace(), original);
        target.registerTable(name, original.metadataFileLocation());
        return Result.IMPORTED;
    }

    private Result importView(TableIdentifier name) {
        BaseView original = (BaseView) source.loadView(name);
        TableIdentifier copy = target.viewExists(name)
                ? name
                : renamed.viewFor(original.operations().current());
        if (copy == null) {
            target.registerView(name, original.operations().current().metadataFileLocation());
            return Result.IMPORTED;
        }
        sayIfRenamed(name, copy);
        Copies.require(
                original.operations().current(),
                ((BaseView) target.loadView(copy)).operations().current());
        return Result.ALREADY_THERE;
    }

    private void sayIfRenamed(TableIdentifier name, TableIdentifier copy) {
        if (!copy.equals(name)) {
            out.println(Terminal.safe(name + " is in Waybill as " + copy + "."));
        }
    }

    private synchronized void count(Result result) {
        counts.merge(result, 1, Integer::sum);
        if (++done < tables.size() && System.nanoTime() - reportedNanos > REPORT_EVERY.toNanos()) {
            report();
        }
    }

    private synchronized void report() {
        reportedNanos = System.nanoTime();
        out.printf(
                "%d of %d tables and views: %d imported, %d already there, %d failed.%n",
                done,
                tables.size(),
                counts.getOrDefault(Result.IMPORTED, 0),
                counts.getOrDefault(Result.ALREADY_THERE, 0),
                counts.getOrDefault(Result.FAILED, 0));
    }

    static TableMetadata metadataOf(Table table) {
        return ((HasTableOperations) table).operations().current();
    }
}
