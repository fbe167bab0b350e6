package io.waybill.catalog.simulation;

import java.lang.reflect.AccessibleObject;
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.Executor;

/** Two things that the JDK can do but does not offer. They need {@code --add-opens java.base/java.lang}. */
final class Jdk {
    private static final Class<?> FRAME = call(() -> Class.forName("java.lang.LiveStackFrame"));
    private static final Method MONITORS = call(() -> open(FRAME.getMethod("getMonitors")));
    private static final StackWalker WALKER =
            call(() -> (StackWalker) open(FRAME.getMethod("getStackWalker")).invoke(null));

    private Jdk() {}

    static Thread.Builder virtualThreadsOn(Executor scheduler) {
        return call(() -> open(Thread.ofVirtual().getClass().getDeclaredConstructor(Executor.class))
                .newInstance(scheduler));
    }

    /** An interpreted frame keeps an empty slot for a monitor that it has left, and a compiled one does not. */
    static boolean holdsMonitor() {
        return WALKER.walk(frames -> frames.anyMatch(frame ->
                Arrays.stream(call(() -> (Object[]) MONITORS.invoke(frame))).anyMatch(Objects::nonNull)));
    }

    private static <T extends AccessibleObject> T open(T member) {
        member.setAccessible(true);
        return member;
    }

    private static <T> T call(Callable<T> reflection) {
        try {
            return reflection.call();
        } catch (Exception e) {
            throw new LinkageError("The simulation cannot run on this JDK", e);
        }
    }
}
