package io.waybill.client;

import com.fasterxml.jackson.databind.JsonNode;
import io.waybill.client.transport.Call;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.apache.iceberg.MetadataUpdate;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/** What a change means to do, as far as its builders' calls show. It is known even if the change cannot be built. */
final class Intent {
    private final Collection<String> tableUuids;
    private final @Nullable RemoteTable table;
    private final boolean transaction;
    private final List<Step> steps = new ArrayList<>();

    /** Each step in order, those that came already built included. */
    private final List<Consumer<StepDigests>> parts = new ArrayList<>();

    private final List<Long> ownSnapshots = new ArrayList<>();
    private boolean lacksUpdates;
    private boolean closed;

    private Intent(Collection<String> tableUuids, @Nullable RemoteTable table, boolean transaction) {
        this.tableUuids = tableUuids;
        this.table = table;
        this.transaction = transaction;
    }

    static Intent ofUpdate(RemoteTable table) {
        return new Intent(List.of(table.uuid()), table, false);
    }

    static Intent ofTransaction(RemoteTable table) {
        return new Intent(List.of(table.uuid()), table, true);
    }

    /** For a request that is already built. It reaches the catalog, which looks for an earlier run itself. */
    static Intent ofRequest(Collection<String> tableUuids, Consumer<StepDigests> request) {
        var intent = new Intent(tableUuids, null, true);
        intent.parts.add(request);
        return intent;
    }

    Step add(Class<?> type, Commit commit) {
        var step = new Step(type, commit.summary(), ownSnapshots);
        steps.add(step);
        parts.add(digests -> step.addTo(digests, uuid()));
        return step;
    }

    /** A step of the transaction that was made without its builders. */
    void addUnseen(List<MetadataUpdate> updates) {
        lacksUpdates = true;
        parts.add(digests -> BuiltSteps.addTo(digests, uuid(), updates));
    }

    List<Long> ownSnapshots() {
        return ownSnapshots;
    }

    /** Notes the snapshots among what the transaction has done so far. */
    void noteOwn(List<MetadataUpdate> updates) {
        for (MetadataUpdate update : updates) {
            if (update instanceof MetadataUpdate.AddSnapshot add) {
                ownSnapshots.add(add.snapshot().snapshotId());
            }
        }
    }

    boolean isTransaction() {
        return transaction;
    }

    boolean lacksUpdates() {
        return lacksUpdates;
    }

    /** Whether it only changes refs or the table's definition, in ways that the writes since it began do not affect. */
    boolean holdsAsBuilt(Version begun, Version latest) {
        return !lacksUpdates
                && begun.differsOnlyInWrites(latest)
                && steps.stream().allMatch(step -> step.holdsAsBuilt(begun, latest));
    }

    boolean namesRun() {
        return !ofRun().isEmpty();
    }

    /** Whether it is one update, whose branch is known. Then the catalog's answer about its run is its outcome. */
    boolean isOneWholeStep() {
        return !transaction && steps.stream().allMatch(step -> step.branch() != null);
    }

    /** One for each step that names a writer. While more may come, or none has its branch yet, the run may be anywhere. */
    List<Call> questionsOfRun(String holder) {
        List<Step> named = ofRun();
        if (table == null || named.isEmpty()) {
            return List.of();
        }
        String writes = digests().writesTo(uuid());
        List<Call> questions = new ArrayList<>();
        for (Step step : named) {
            String branch = step.branch();
            if (branch != null) {
                questions.add(step.question(table, branch, writes, holder));
            }
        }
        if (questions.isEmpty() || mayHaveMoreSteps()) {
            Set<String> refs = new TreeSet<>(table.refNames());
            refs.add(SnapshotRef.MAIN_BRANCH);
            for (Step step : named) {
                refs.removeIf(ref -> ref.equals(step.branch()));
            }
            // A write that has come so far shows its files, and the catalog knows whether a tag has those.
            if (!questions.isEmpty()) {
                refs.removeIf(this::isTag);
            }
            refs.forEach(ref -> questions.add(named.get(0).question(table, ref, writes, holder)));
        }
        return questions;
    }

    private boolean isTag(String name) {
        SnapshotRef ref = table == null ? null : table.ref(name);
        return ref != null && ref.isTag();
    }

    /** Whether a step that is yet to come may have staged its run. No ref has that, so the catalog cannot be asked. */
    boolean findsStagedRun() {
        List<Step> named = ofRun();
        if (table == null || named.isEmpty() || !mayHaveMoreSteps()) {
            return false;
        }
        TableMetadata metadata = table.current(Detail.HISTORY).metadata();
        return metadata.snapshots().stream()
                .filter(named.get(0)::sharesRunWith)
                .anyMatch(run -> metadata.snapshotLog().stream().noneMatch(it -> it.snapshotId() == run.snapshotId()));
    }

    /** It is being committed, so all its steps are known. */
    void close() {
        closed = true;
    }

    boolean isClosed() {
        return closed;
    }

    private boolean mayHaveMoreSteps() {
        return transaction && !closed;
    }

    /** A transaction's rerun can fail before it comes to a step that adds a snapshot. */
    private List<Step> ofRun() {
        List<Step> named = steps.stream().filter(Step::namesWriter).toList();
        List<Step> adding = named.stream().filter(Step::mayAddSnapshot).toList();
        return adding.isEmpty() && transaction ? named : adding;
    }

    StepDigests digests() {
        var digests = new StepDigests();
        parts.forEach(part -> part.accept(digests));
        return digests;
    }

    /** Whether a landing did not ask for all that this change does. A node that compares no writer's steps shows none. */
    boolean asksMoreThan(JsonNode landing, boolean byWriter) {
        return landing.has("intent")
                ? !digests().rebuilds(landing.get("intent").asText())
                : byWriter && digests().writesMoreThanAnAppend();
    }

    /** Whether a landing, as a key's look-up describes it, can be a build of this change. Its files may differ. */
    boolean mayHaveMade(JsonNode landing) {
        String uuid = landing.path("table-uuid").textValue();
        if (uuid != null && !tableUuids.isEmpty() && tableUuids.stream().noneMatch(uuid::equalsIgnoreCase)) {
            return false;
        }
        // Only some cherry-picks add a snapshot, and it has its source's operation.
        if (table == null || lacksUpdates || steps.stream().anyMatch(Step::managesRefs)) {
            return true;
        }
        List<String> operations =
                steps.stream().flatMap(step -> step.operations().stream()).toList();
        String operation = landing.path("operation").textValue();
        return landing.has("snapshot-id") == !operations.isEmpty()
                && (operation == null || operations.contains(operation));
    }

    private String uuid() {
        return tableUuids.iterator().next();
    }
}
