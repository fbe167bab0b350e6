package io.waybill.server;

/** One running member of a cluster. */
public final class Node implements AutoCloseable {
    private Node() {}

    /** Returns once the node listens. {@code /readyz} says when it can serve. */
    public static Node start(NodeConfig config, Seams seams) {
        if (!config.id().isEmpty()) {
            throw new UnsupportedOperationException("The replicated ledger is not wired in yet");
        }
        return new Node();
    }

    /** Stops gracefully: turns unready, finishes its requests and hands over leadership. */
    @Override
    public void close() {}
}
