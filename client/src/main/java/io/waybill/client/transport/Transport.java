package io.waybill.client.transport;

import java.io.IOException;

/** Carries attempts to nodes. Wrap it to trace, measure or disturb a catalog's traffic. */
@FunctionalInterface
public interface Transport {
    /**
     * Sends once, on the caller's thread.
     *
     * @throws IOException if no answer came, whether or not the node acted
     */
    Answer send(Attempt attempt) throws IOException;
}
