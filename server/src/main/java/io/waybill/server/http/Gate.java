package io.waybill.server.http;

/** Decides who is calling, and whether they may. */
public interface Gate {
    /**
     * Returns the principal's name, which is empty if the route or the cluster needs none. Must not block for a route
     * that is open to anyone or to peers.
     *
     * @throws Rejection if the call may not go on
     */
    String admit(Route route, Call call);
}
