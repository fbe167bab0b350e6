package io.waybill.server.metrics;

import com.sun.management.ThreadMXBean;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.MeterRegistry;
import io.waybill.catalog.Operation;
import io.waybill.ledger.Command;
import io.waybill.ledger.WatchedLedger;
import io.waybill.storage.WholeFileIO.Verb;
import java.lang.management.ManagementFactory;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * Counts the work that each kind of request gives this node, since a count shows a change that a timing hides. Work is
 * charged to the request whose thread does it or started it, and all other work to the background.
 *
 * <p>Allocation is counted only for the whole node, because the JVM does not count it for a virtual thread.
 */
public final class Costs implements WatchedLedger.Watcher {
    private static final ScopedValue<Account> PAYER = ScopedValue.newInstance();
    private static final ThreadMXBean THREADS = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);

    private final MeterRegistry registry;
    private final Map<Operation, Account> accounts = new ConcurrentHashMap<>();
    private final Account background;

    private final class Account {
        final String operation;
        final Counter reads;
        final Counter writes;
        final Counter forwards;
        final Map<Verb, Counter> storageRequests = new ConcurrentHashMap<>();

        Account(String operation) {
            this.operation = operation;
            reads = counter("ledger.reads", "Reads and scans of rows, notes and keys")
                    .register(registry);
            writes = counter("ledger.writes", "Edits and keys proposed, which every node stores")
                    .register(registry);
            forwards =
                    counter("forwards", "Requests that another node answered").register(registry);
        }

        Counter storageRequests(Verb verb) {
            return storageRequests.computeIfAbsent(
                    verb,
                    _ -> counter("storage.requests", "Requests for single files, without retries and hedges")
                            .tag("verb", Metrics.label(verb))
                            .register(registry));
        }

        private Counter.Builder counter(String name, String description) {
            return Counter.builder("waybill." + name).description(description).tag("operation", operation);
        }
    }

    Costs(MeterRegistry registry) {
        this.registry = registry;
        background = new Account("background");
        FunctionCounter.builder("waybill.allocated.bytes", THREADS, ThreadMXBean::getTotalThreadAllocatedBytes)
                .description("Heap that this node has allocated")
                .register(registry);
    }

    /** Runs tasks in place, on any thread, and has them charged as the calling thread's work is now. */
    public Executor payerOfCaller() {
        return ScopedValue.where(PAYER, payer())::run;
    }

    @Override
    public void read(byte[] key) {
        payer().reads.increment();
    }

    @Override
    public void proposed(Command command) {
        payer().writes.increment(command.edits().size() + (command.claim() == null ? 0 : 1));
    }

    public void askedStorage(Verb verb) {
        payer().storageRequests(verb).increment();
    }

    void forwarded(Operation operation) {
        accountOf(operation).forwards.increment();
    }

    <T> T charge(Operation operation, Supplier<T> work) {
        return ScopedValue.where(PAYER, accountOf(operation)).call(work::get);
    }

    private Account payer() {
        return PAYER.orElse(background);
    }

    private Account accountOf(Operation operation) {
        return accounts.computeIfAbsent(operation, _ -> new Account(Metrics.label(operation)));
    }
}
