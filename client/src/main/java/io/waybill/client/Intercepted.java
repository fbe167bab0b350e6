package io.waybill.client;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Steps into Iceberg's fluent builders, whose classes cannot be extended and whose interfaces are long. It is public only
 * for the compaction job.
 */
public final class Intercepted {
    public interface Interceptor {
        @Nullable
        Object around(String method, Object[] arguments, Supplier<@Nullable Object> proceed);
    }

    private Intercepted() {}

    /** For a method that returns nothing. */
    static Runnable forEffect(Supplier<@Nullable Object> proceed) {
        return () -> {
            var unused = proceed.get();
        };
    }

    public static <T> T of(Class<T> type, T target, Interceptor interceptor) {
        return as(type, target, interceptor);
    }

    /**
     * A builder that returns itself goes on being intercepted. That is told by identity: it may be a proxy too.
     *
     * @param interceptor must answer those of the type's methods that the target lacks
     */
    @SuppressWarnings("ReferenceEquality")
    public static <T> T as(Class<T> type, Object target, Interceptor interceptor) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, (proxy, method, args) -> {
            if (method.getName().equals("equals")) {
                return proxy == args[0];
            }
            Object result = interceptor.around(method.getName(), args == null ? new Object[0] : args, () -> {
                try {
                    return method.invoke(target, args);
                } catch (InvocationTargetException e) {
                    if (e.getCause() instanceof Error error) {
                        throw error;
                    }
                    throw e.getCause() instanceof RuntimeException thrown ? thrown : new IllegalStateException(e);
                } catch (IllegalAccessException e) {
                    throw new IllegalStateException(e);
                }
            });
            return result == target ? proxy : result;
        }));
    }
}
