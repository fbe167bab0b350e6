package io.waybill.client;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.waybill.client.transport.Call;
import io.waybill.protocol.Checks;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.apache.iceberg.OverwriteFiles;
import org.apache.iceberg.ReplacePartitions;
import org.apache.iceberg.RewriteFiles;
import org.apache.iceberg.RowDelta;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.jspecify.annotations.Nullable;

/**
 * Leaves an update's validation to the table's owner. Iceberg's own reads the manifest list of every snapshot since the
 * starting one, and never catches up with a hot table.
 *
 * <p>A request asserts the snapshot up to which Iceberg has validated, and the owner checks all that follows it. The first
 * try is built on the head without a look at history, and so asserts the starting snapshot. A catalog that knows nothing of
 * checks then answers with a conflict, as does an owner in doubt, and Iceberg validates each later try itself.
 */
final class OwnersValidation {
    private static final ObjectMapper JSON = new ObjectMapper();

    private final Object update;
    private final UpdateChecks checks;
    private final boolean retriesConflicts;
    private boolean hasTried;

    /** The starting snapshot, for as long as the builder has been told another. */
    private @Nullable Long skippedFrom;

    OwnersValidation(Object update, UpdateChecks checks, boolean retriesConflicts) {
        this.update = update;
        this.checks = checks;
        this.retriesConflicts = retriesConflicts;
    }

    /** Whether the coming try may skip history. That must leave a retry, in case the owner cannot check it. */
    synchronized boolean maySkip(TableMetadata table) {
        return !hasTried
                && retriesConflicts
                && table.propertyAsInt(TableProperties.COMMIT_NUM_RETRIES, TableProperties.COMMIT_NUM_RETRIES_DEFAULT)
                        > 0
                && checks.toJson(table) != null;
    }

    synchronized void skip(long startId, long headId) {
        hasTried = true;
        skippedFrom = startId;
        validateFrom(headId);
    }

    synchronized boolean hasSkipped() {
        return skippedFrom != null;
    }

    /** Has the builder validate all history again from now on. */
    synchronized void endTry() {
        hasTried = true;
        if (skippedFrom != null) {
            validateFrom(skippedFrom);
            skippedFrom = null;
        }
    }

    /** Adds the checks to a transaction that holds this update alone, and ends the try. */
    synchronized Call describe(Call call, TableMetadata base) {
        JsonNode sent = checks.toJson(base);
        if (sent == null && skippedFrom == null) {
            return call;
        }
        JsonNode body = parse(call.body());
        ObjectNode change = (ObjectNode) body.required("table-changes").required(0);
        ObjectNode assertion =
                (ObjectNode) requireNonNull(change.required("requirements").findParent("ref"));
        if (skippedFrom != null) {
            assertion.put("snapshot-id", skippedFrom);
        }
        // The catalog takes checks with nothing but a snapshot and the move of its branch.
        if (sent != null && change.required("updates").size() == 2) {
            change.set(Checks.FIELD, sent);
        }
        endTry();
        return Call.post(call.path(), body.toString(), call.table()).with(call.headers());
    }

    private static JsonNode parse(byte[] json) {
        try {
            return JSON.readTree(json);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void validateFrom(long snapshotId) {
        if (update instanceof RowDelta delta) {
            delta.validateFromSnapshot(snapshotId);
        } else if (update instanceof OverwriteFiles overwrite) {
            overwrite.validateFromSnapshot(snapshotId);
        } else if (update instanceof RewriteFiles rewrite) {
            rewrite.validateFromSnapshot(snapshotId);
        } else {
            ((ReplacePartitions) update).validateFromSnapshot(snapshotId);
        }
    }
}
