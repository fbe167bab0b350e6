package io.waybill.tables.commit;

import io.waybill.tables.Refusal;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Work that is done on first use. A refusal is kept as its result. */
public final class Once<T> implements Supplier<T> {
    private final Supplier<T> work;
    private @Nullable T value;
    private @Nullable Refusal refusal;

    public Once(Supplier<T> work) {
        this.work = work;
    }

    public boolean isDone() {
        return value != null;
    }

    @Override
    public T get() {
        if (refusal != null) {
            throw refusal;
        }
        if (value == null) {
            try {
                value = work.get();
            } catch (Refusal e) {
                refusal = e;
                throw e;
            }
        }
        return value;
    }
}
