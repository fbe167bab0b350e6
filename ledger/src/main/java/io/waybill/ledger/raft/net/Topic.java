package io.waybill.ledger.raft.net;

import static java.util.stream.Collectors.toSet;

import java.util.Set;
import java.util.stream.Stream;

/** What one node can ask or tell another. */
public enum Topic {
    PROFILE(1, Lane.CONTROL),
    VOTE(2, Lane.CONTROL),
    HEARTBEAT(3, Lane.CONTROL),
    TAKE_OVER(4, Lane.CONTROL),
    READ_INDEX(5, Lane.CONTROL),
    CHANGE_MEMBERS(6, Lane.CONTROL),
    DIGEST(7, Lane.CONTROL),
    PROPOSE(8, Lane.LOG),
    APPEND(9, Lane.LOG),
    COMMITTED(10, Lane.LOG),
    INSTALL(11, Lane.FILES),
    FILE(12, Lane.FILES),
    RESIGN(13, Lane.CONTROL),
    PING(14, Lane.CONTROL),
    REPORT(15, Lane.REQUESTS),
    SLOW_COMMITS(40, Lane.LARGE_REQUESTS),
    RELAYED_SLOW_COMMITS(41, Lane.LARGE_REQUESTS),
    REQUEST(16, Lane.REQUESTS),
    LARGE_REQUEST(17, Lane.LARGE_REQUESTS),
    MARK(18, Lane.CONTROL),
    ARCHIVED(24, Lane.CONTROL),
    ECHO(25, Lane.ECHOES),
    RELAYED_PING(26, Lane.CONTROL),
    RELAYED_REPORT(27, Lane.REQUESTS),
    SPENDING(50, Lane.REQUESTS),
    RELAYED_SPENDING(51, Lane.REQUESTS),
    KEYS(52, Lane.REQUESTS),
    RELAYED_KEYS(53, Lane.REQUESTS),
    RELAYED_REQUEST(28, Lane.REQUESTS),
    RELAYED_LARGE_REQUEST(29, Lane.LARGE_REQUESTS),
    RELAYED_PROFILE(30, Lane.CONTROL);

    /** Each lane is a connection of its own, so that a heartbeat never queues behind megabytes. */
    public enum Lane {
        CONTROL,
        LOG,
        FILES,
        REQUESTS,
        LARGE_REQUESTS,
        ECHOES
    }

    private static final Set<Integer> CONTROL_CODES = Stream.of(values())
            .filter(topic -> topic.lane == Lane.CONTROL)
            .map(topic -> topic.code)
            .collect(toSet());

    final int code;
    final Lane lane;

    Topic(int code, Lane lane) {
        this.code = code;
        this.lane = lane;
    }

    static boolean isControl(int code) {
        return CONTROL_CODES.contains(code);
    }
}
