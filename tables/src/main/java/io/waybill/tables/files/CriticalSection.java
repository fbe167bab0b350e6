package io.waybill.tables.files;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The building of a table's next version, during which the table's other commits stand in line. It covers the thread
 * that builds, and those that work for it in {@link Parallel#map}.
 *
 * <p>A commit fetches beforehand what it is likely to need, but what it needs in the end depends on what has landed
 * since. So whatever is about to wait, for storage above all, first {@linkplain #leave leaves} the section. The build
 * then goes on without the lock, and its owner keeps the result only if no other commit has come between.
 */
public final class CriticalSection {
    private static final ScopedValue<CriticalSection> CURRENT = ScopedValue.newInstance();

    private final Hold hold;
    private final KeptReads reads;

    /** A build's hold on its locks. Any thread may call it, and more than once. */
    public interface Hold {
        /** Gives the locks up, though not at once if the commit would otherwise never land. */
        void beforeWait();

        void giveUp();

        void giveUpLater();
    }

    /** @param reads what the commit's earlier builds have read */
    public CriticalSection(Hold hold, KeptReads reads) {
        this.hold = hold;
        this.reads = reads;
    }

    public <T> T run(Supplier<T> build) {
        return ScopedValue.where(CURRENT, this).call(build::get);
    }

    /** To be called before a wait, or before long work whose result is kept. Outside a section it does nothing. */
    public static void leave() {
        if (CURRENT.isBound()) {
            CURRENT.get().hold.beforeWait();
        }
    }

    /** The same for a commit that has another way to make progress, and so never needs to keep the lock while it waits. */
    public static void leaveAtOnce() {
        if (CURRENT.isBound()) {
            CURRENT.get().hold.giveUp();
        }
    }

    /** The same before work that each commit behind this one would begin as well, so that they had better wait a little. */
    public static void leaveLater() {
        if (CURRENT.isBound()) {
            CURRENT.get().hold.giveUpLater();
        }
    }

    /** Reads up to so many of a file's bytes, unless an earlier build of the same commit has read them. */
    static byte @Nullable [] readOnce(String location, int limit, Supplier<byte @Nullable []> read) {
        return CURRENT.isBound() ? CURRENT.get().reads.get(location, limit, read) : read.get();
    }

    /** Has a task count as part of this thread's section, whichever thread runs it. */
    static Runnable inherit(Runnable task) {
        if (!CURRENT.isBound()) {
            return task;
        }
        ScopedValue.Carrier section = ScopedValue.where(CURRENT, CURRENT.get());
        return () -> section.run(task);
    }
}
