package io.waybill.server.http;

import java.util.concurrent.atomic.AtomicLong;

/** Bounds the bytes of all the requests and replies that a node holds. */
final class Budget {
    /** An exchange this small is always let through, so that large ones cannot starve it. */
    private static final int SMALL = 16 << 10;

    private final AtomicLong left;

    Budget(long bytes) {
        left = new AtomicLong(bytes);
    }

    /** One exchange's part of the budget. It belongs to the exchange's event loop. */
    final class Share {
        private long held;

        /** Counts more bytes, and says whether they fit. What is alone in the budget fits, however large. */
        boolean grow(int bytes) {
            held += bytes;
            return left.getAndAdd(-bytes) + held - bytes > 0 || held <= SMALL;
        }

        void release() {
            left.addAndGet(held);
            held = 0;
        }
    }
}
