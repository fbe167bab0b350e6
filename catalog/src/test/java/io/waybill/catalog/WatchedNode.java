package io.waybill.catalog;

import static java.util.concurrent.CompletableFuture.supplyAsync;

import com.google.common.base.Throwables;
import com.google.common.reflect.Reflection;
import io.waybill.ledger.Ledger;
import io.waybill.ledger.Rows;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.apache.iceberg.io.FileIO;

/** A node of a {@link TestCatalog} that a test can stop at a write to storage, or between two reads of rows. */
final class WatchedNode {
    volatile Consumer<String> beforeWrite = _ -> {};
    volatile Consumer<byte[]> afterRow = _ -> {};
    volatile Runnable afterScan = () -> {};
    volatile Runnable beforeProposal = () -> {};
    volatile Runnable beforeReading = () -> {};
    /** How often it has read rows at one position, as it does for a table or a history that is not cached. */
    final AtomicInteger readings = new AtomicInteger();

    final AtomicInteger rowsScanned = new AtomicInteger();
    final Ledger ledger;
    final Catalog node;

    /** Holds up those who pass it until it is opened. */
    static final class Gate {
        final CompletableFuture<Void> reached = new CompletableFuture<>();
        private final CompletableFuture<Void> opened = new CompletableFuture<>();

        Consumer<String> at(Predicate<String> locations) {
            return location -> {
                if (locations.test(location)) {
                    reached.complete(null);
                    opened.join();
                }
            };
        }

        void open() {
            opened.complete(null);
        }
    }

    WatchedNode(TestCatalog catalog) {
        this(catalog, Platform.system());
    }

    WatchedNode(TestCatalog catalog, Platform platform) {
        this(catalog, new Settings(List.of(catalog.warehouse), true, 64 << 20, 1000), platform);
    }

    WatchedNode(TestCatalog catalog, Settings settings) {
        this(catalog, settings, Platform.system());
    }

    private WatchedNode(TestCatalog catalog, Settings settings, Platform platform) {
        FileIO io = watch(FileIO.class, catalog.io, (method, call) -> {
            if (method.equals("newOutputFile")) {
                beforeWrite.accept((String) call.arguments[0]);
            }
            return call.result();
        });
        Rows rows = watch(Rows.class, counted(catalog.ledger.rows()), (method, call) -> {
            Object result = call.result();
            if (method.equals("get") || method.equals("note")) {
                afterRow.accept((byte[]) call.arguments[0]);
            } else if (method.equals("scan")) {
                afterScan.run();
            }
            return result;
        });
        this.ledger = watch(Ledger.class, catalog.ledger, (method, call) -> {
            if (method.equals("propose")) {
                beforeProposal.run();
            }
            if (method.equals("read")) {
                readings.incrementAndGet();
                beforeReading.run();
                return catalog.ledger.read(
                        view -> call.<Function<Rows, ?>>argument(0).apply(counted(view)));
            }
            return method.equals("rows") ? rows : call.result();
        });
        this.node = new Catalog(ledger, io, settings, platform, _ -> Reply.noContent());
    }

    CompletableFuture<Reply> send(Request request) {
        return supplyAsync(() -> node.handle(request), Thread::startVirtualThread);
    }

    private Rows counted(Rows rows) {
        return watch(Rows.class, rows, (method, call) -> {
            if (method.equals("scan")) {
                BiPredicate<byte[], byte[]> count = (_, _) -> rowsScanned.incrementAndGet() > 0;
                call.arguments[2] = count.and(call.<BiPredicate<byte[], byte[]>>argument(2));
            }
            return call.result();
        });
    }

    private static final class Invocation {
        Object target;
        Method method;
        Object[] arguments;

        @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"})
        <T> T argument(int index) {
            return (T) arguments[index];
        }

        Object result() {
            try {
                return method.invoke(target, arguments);
            } catch (InvocationTargetException e) {
                Throwables.throwIfUnchecked(e.getCause());
                throw new IllegalStateException(e);
            } catch (IllegalAccessException e) {
                throw new IllegalStateException(e);
            }
        }
    }

    private static <T> T watch(Class<T> type, T target, BiFunction<String, Invocation, Object> around) {
        return Reflection.newProxy(type, (_, method, arguments) -> {
            Invocation call = new Invocation();
            call.target = target;
            call.method = method;
            call.arguments = arguments;
            return around.apply(method.getName(), call);
        });
    }
}
