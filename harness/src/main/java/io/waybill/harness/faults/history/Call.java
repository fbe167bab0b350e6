package io.waybill.harness.faults.history;

import io.waybill.harness.http.Answer;
import java.net.URI;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One request to one node, and its reply. Times are microseconds on the harness's own clock.
 *
 * @param request names the request; all copies of it, and look-ups of its key, share the name
 * @param keyAgeHours how old the key claimed to be, or 0 without one
 */
public record Call(
        URI node, Kind kind, String request, long keyAgeHours, List<Part> parts, long sent, long ended, Result result) {

    public enum Kind {
        LOAD,
        CHANGE,
        LOOK_UP
    }

    /**
     * What a change adds to one table.
     *
     * @param payload the snapshot id that the client chose, or else the first file that it names
     * @param strictBase the snapshot that must be the parent, if the client asserted one and allowed no rebase
     * @param checkedFrom the snapshot after which the catalog is to look for conflicts, if the client sent its checks
     * @param partition the one whose files it changes, if the request shows that
     */
    public record Part(
            String table,
            String payload,
            @Nullable Long strictBase,
            @Nullable Long checkedFrom,
            @Nullable String partition) {
        public Part(String table, String payload, @Nullable Long strictBase) {
            this(table, payload, strictBase, null, null);
        }
    }

    /** The version of a table that a reply shows, by its metadata file. */
    public record Body(String location, String tableUuid, boolean replayed) {}

    /**
     * What came back.
     *
     * @param status 0 if nothing did; a look-up has the status that it reports
     * @param versions how far the reply shows each table, and each counter in its properties, to have come
     */
    public record Result(
            int status,
            String error,
            @Nullable Long snapshotId,
            @Nullable Body body,
            Map<String, Long> versions) {}

    public boolean succeeded() {
        return result.status >= 200 && result.status < 400;
    }

    /** Whether the reply settles the request, one way or the other. */
    public boolean settled() {
        return Answer.settles(result.status);
    }

    /** Whether the status makes a client delete the files that it wrote. */
    public boolean refused() {
        return Answer.refuses(result.status);
    }
}
