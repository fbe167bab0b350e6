package io.waybill.client;

import static java.util.Comparator.comparing;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.joining;
import static org.apache.iceberg.TableProperties.COMMIT_NUM_RETRIES;
import static org.apache.iceberg.TableProperties.COMMIT_NUM_RETRIES_DEFAULT;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import io.waybill.client.transport.Answer;
import io.waybill.client.transport.Call;
import io.waybill.client.transport.Sender;
import io.waybill.protocol.Headers;
import io.waybill.protocol.Ownership;
import io.waybill.protocol.Promotions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.Schema;
import org.apache.iceberg.catalog.TableIdentifierParser;
import org.apache.iceberg.exceptions.CleanableFailure;
import org.apache.iceberg.exceptions.CommitFailedException;
import org.apache.iceberg.exceptions.ValidationException;
import org.apache.iceberg.metrics.Counter;
import org.apache.iceberg.metrics.DefaultCounter;
import org.apache.iceberg.rest.ResourcePaths;
import org.apache.iceberg.util.Tasks;
import org.jspecify.annotations.Nullable;

/** Sends appends to the endpoint for one table or the one for several. */
final class Appender {
    /** @param delete removes the request's manifests if it is refused */
    record Part(RemoteTable table, String branch, AppendRequest request, Consumer<String> delete) {
        private @Nullable Long head() {
            return table.headOf(branch);
        }

        private JsonNode body() {
            return request.on(head());
        }

        /** Returns the table's schema as it has become. */
        private Schema reload() {
            return table.load(Detail.HEAD).definition().schema();
        }

        private void discard() {
            Tasks.foreach(request.manifests()).suppressFailureWhenFinished().run(delete::accept);
        }
    }

    /** Each table's version takes room in a header. */
    private static final int MOST_DESCRIBED = 32;

    private final Sender sender;
    private final Commit commit;
    private final List<Append> appends;
    private final List<Part> parts = new ArrayList<>();
    private List<RemoteTable.Basis> bases;
    private JsonNode versions = MissingNode.getInstance();

    private Appender(Sender sender, Commit commit, List<Append> appends) {
        this.sender = sender;
        this.commit = commit;
        this.appends = appends;
        bases = bases();
    }

    static Outcome append(Commit commit, Append append, Intent intent, Counter attempts) {
        RemoteTable table = append.table;
        var appender = new Appender(table.sender, commit, List.of(append));
        Outcome receipt = appender.send(
                intent,
                attempts,
                parts -> Call.post(table.path("append"), parts.get(0).body().toString(), table.name));
        appender.note(0, receipt.snapshotId());
        return receipt;
    }

    /** All or none. The sender is given, and no table's, because it decides whose key the commit has. */
    static void appendAll(Sender sender, ResourcePaths paths, Commit commit, List<Append> appends) {
        var appender = new Appender(sender, commit, appends);
        // The tables may come from a set.
        List<Append> ordered = appends.stream()
                .sorted(comparing(append -> append.table.uuid()))
                .toList();
        Intent intent = Intent.ofRequest(
                appends.stream().map(append -> append.table.uuid()).toList(),
                digests -> ordered.forEach(append -> digests.addWrite(
                        append.table.uuid(),
                        DataOperations.APPEND,
                        append.branch(),
                        false,
                        List.of(),
                        List.of(),
                        List.of())));
        appender.send(intent, DefaultCounter.NOOP, parts -> transaction(paths, parts));
        for (int i = 0; i < appends.size(); i++) {
            // The receipt does not name each table's snapshot, and any ancestor of it will do as the next base.
            appender.note(i, appends.get(i).table.headOf(appends.get(i).branch()));
        }
    }

    private static Call transaction(ResourcePaths paths, List<Part> parts) {
        ObjectNode request = JsonNodeFactory.instance.objectNode();
        ArrayNode changes = request.putArray("table-changes");
        parts.forEach(part -> changes.addObject()
                .putRawValue("identifier", new RawValue(TableIdentifierParser.toJson(part.table.name)))
                .set("append", part.body()));
        String path = paths.commitTransaction().replaceFirst("commit$", "append");
        return Call.post(path, request.toString(), parts.size() > 1 ? Ownership.TRANSACTIONS : parts.get(0).table.name);
    }

    private Outcome send(Intent intent, Counter attempts, Function<List<Part>, Call> call) {
        appends.forEach(append -> append.guardWith(() -> commit.requireOpen(sender, intent)));
        try {
            commit.run(sender, intent, () -> {
                appends.forEach(append -> parts.add(append.write(commit)));
                sendUntilDecided(attempts, () -> call.apply(parts));
            });
            return commit.receipt();
        } catch (RuntimeException e) {
            if (e instanceof CleanableFailure) {
                parts.forEach(Part::discard);
            }
            throw e;
        }
    }

    /** Other writers cause no conflict. A base that was rolled back or expired does, and a load cures that. */
    private void sendUntilDecided(Counter attempts, Supplier<Call> call) {
        int retries = parts.get(0).table.definition().propertyAsInt(COMMIT_NUM_RETRIES, COMMIT_NUM_RETRIES_DEFAULT);
        // The first try is not counted, since Iceberg's own append would have begun with the load that this one skips.
        for (int counted = 0; ; counted++) {
            attempts.increment();
            try {
                commit.send(sender, askingForVersions(call.get()), this::read);
                return;
            } catch (CommitFailedException | ConflictException e) {
                reloadAfter(e);
                if (counted > retries || e instanceof ConflictException) {
                    throw e;
                }
            }
        }
    }

    /** No load cures a refusal of the files' schema, since the files stay as they were written. */
    private void reloadAfter(RuntimeException refusal) {
        boolean isForSchema = String.valueOf(refusal.getMessage()).contains(Promotions.SCHEMA_CHANGED);
        boolean mayLand = !isForSchema;
        for (Part part : parts) {
            Schema current = part.reload();
            mayLand |= isForSchema && part.request.omitSchemaIdIfItIs(current);
        }
        if (!mayLand) {
            throw new ValidationException(refusal, "%s. Write the files again", refusal.getMessage());
        }
    }

    /** A writer that only appends learns of a new definition in no other way. */
    private Call askingForVersions(Call call) {
        bases = bases();
        if (parts.size() > MOST_DESCRIBED) {
            return call;
        }
        return call.with(Map.of(
                Headers.HELD,
                bases.stream()
                        .map(basis -> requireNonNullElse(basis.version().token(), "none"))
                        .collect(joining(","))));
    }

    private Outcome read(Answer answer) {
        JsonNode receipt = answer.json();
        versions = receipt.path("versions");
        return Outcome.of(receipt);
    }

    private void note(int index, @Nullable Long head) {
        Append append = appends.get(index);
        Changes made = versions.has(index) ? Changes.of(versions.get(index)) : null;
        append.table.appended(append.branch(), head, bases.get(index), made);
    }

    private List<RemoteTable.Basis> bases() {
        return appends.stream().map(append -> append.table.basis()).toList();
    }
}
