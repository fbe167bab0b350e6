package io.waybill.catalog.simulation;

import static io.waybill.catalog.simulation.Promise.FRESH_READS;
import static io.waybill.catalog.simulation.Promise.NO_MISSING_FILE;
import static io.waybill.catalog.simulation.Promise.PROGRESS;
import static io.waybill.catalog.simulation.Promise.REFUSAL_IS_FINAL;
import static io.waybill.catalog.simulation.Promise.SAME_OUTCOME;
import static io.waybill.catalog.simulation.Promise.SAVED;
import static org.apache.iceberg.TableProperties.GC_ENABLED;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.waybill.catalog.Operation;
import io.waybill.catalog.Reply;
import io.waybill.catalog.simulation.Attempt.Answer;
import io.waybill.catalog.simulation.Truth.State;
import io.waybill.protocol.Headers;
import io.waybill.protocol.Problem;
import io.waybill.tables.cleanup.Retention;
import io.waybill.tables.state.ShownProperties;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.util.JsonUtil;

/** Checks each reply against the truth as it leaves its node, whether or not a client ever gets it. */
final class ReplyChecker {
    static final long DAY_MILLIS = Duration.ofDays(1).toMillis();

    private final World world;
    private final Truth truth;
    private final RefusalChecker refusals;

    ReplyChecker(World world, Truth truth) {
        this.world = world;
        this.truth = truth;
        this.refusals = new RefusalChecker(world, truth);
    }

    /** @param sentAt the log's last index when the load was sent */
    void loaded(Operation operation, String name, int sentAt, Reply reply) {
        if (!isFinal(reply)) {
            return;
        }
        List<State> states = truth.since(sentAt);
        if (reply.status() == 404) {
            FRESH_READS.check(states.stream().anyMatch(state -> !state.tables().containsKey(name)), "%s exists", name);
            return;
        }
        if (reply.status() == 422 && truth.hasBeenDamaged(name, sentAt)) {
            return;
        }
        JsonNode body = Json.of(reply);
        FRESH_READS.check(reply.status() == 200, "a load of %s got %s", name, body);
        Version shown = Version.of(name, body);
        List<Long> named = states.stream()
                .filter(state -> state.tables().containsKey(name))
                .map(state -> state.tables().get(name).id())
                .toList();
        FRESH_READS.check(
                states.stream()
                        .anyMatch(state ->
                                state.all().anyMatch(table -> named.contains(table.id()) && table.isShownAs(shown))),
                "%s was at no time since %s: %s",
                name,
                sentAt,
                shown.json());
        NO_MISSING_FILE.check(
                operation != Operation.LOAD_TABLE
                        || !shown.metadata().propertyAsBoolean(Retention.ENABLED, false)
                        || !shown.metadata().propertyAsBoolean("gc.enabled", true),
                "a stock client may clean up %s, which the catalog expires",
                name);
        checkMetadataFile(body);
        Optional<String> missing = world.lake.missingFrom(shown);
        NO_MISSING_FILE.check(missing.isEmpty(), "a load of %s names %s, which is missing", name, missing);
        world.coverage.add("load");
    }

    void answered(Attempt attempt, int sentAt, long sentAtMillis, Reply reply) {
        if (!isFinal(reply)) {
            String why = Json.of(reply).at("/error/message").asText();
            world.scheduler.trace(attempt + " must be sent again: " + why);
            world.metADeletion = why.contains("delet");
            return;
        }
        JsonNode body = Json.of(reply);
        Answer answer = new Answer(
                reply.status(), body.at("/error/type").asText(), reply.headers().get(Headers.SNAPSHOT_ID));
        String message = body.at("/error/message").asText();
        world.scheduler.trace(attempt + " gets " + answer + " " + message);
        world.coverage.add("reply " + answer.status() + " " + answer.errorType());
        if (answer.status() < 300) {
            boolean isReplay = Boolean.parseBoolean(reply.headers().get(Headers.REPLAYED));
            checkSuccess(attempt, answer, body, isReplay, sentAt, sentAtMillis);
        } else {
            refusals.check(attempt, answer, message);
        }
        boolean young = world.scheduler.millis() - attempt.madeAtMillis < DAY_MILLIS;
        boolean expired = answer.errorType().equals(Problem.KEY_EXPIRED.type());
        SAME_OUTCOME.check(!(young && expired) || attempt.mayBeLost, "%s expired early", attempt);
        if (attempt.answer == null) {
            attempt.answer = answer;
            attempt.answeredAtMillis = world.scheduler.millis();
            attempt.answeredAt = world.log.lastIndex();
        } else if (young || attempt.key() != null) {
            // A rerun may be done in a table that was dropped hours before, and a day after the drop only its receipt
            // is left.
            boolean cannotShow = attempt.landing == null
                    && attempt.answer.status() == 200
                    && answer.errorType().equals(Problem.ALREADY_COMMITTED.type())
                    && attempt.answer.snapshotId().equals(answer.snapshotId());
            world.coverage.add(young ? "retry within a day" : "retry after a day");
            SAME_OUTCOME.check(
                    expired || cannotShow || answer.equals(attempt.answer),
                    "%s got %s, then %s",
                    attempt,
                    attempt.answer,
                    body);
            boolean overdue = sentAtMillis - attempt.answeredAtMillis >= DAY_MILLIS + SimulatedLog.TICK_MILLIS;
            SAME_OUTCOME.check(expired || !overdue, "%s still gets %s after 24 hours", attempt, answer);
        }
    }

    /** Takes what was known when the lookup was sent. */
    void lookedUp(Attempt attempt, boolean hadLanded, boolean wasAnswered, Reply reply) {
        if (!isFinal(reply)) {
            return;
        }
        String outcome = Json.of(reply).path("outcome").asText();
        world.coverage.add("lookup " + outcome);
        boolean wasRefused = wasAnswered && Attempt.causesCleanUp(attempt.answer.status());
        REFUSAL_IS_FINAL.check(
                !(wasRefused && outcome.equals("unseen")), "%s was refused, and its key can still land", attempt);
        boolean right = switch (outcome) {
            case "committed" ->
                landingOf(attempt) != null || !truth.snapshotsOfItsRun(attempt).isEmpty();
            case "refused", "cannot-tell" -> attempt.landing == null;

            case "unseen" -> !hadLanded && !wasAnswered && !attempt.mayBeLost;
            case "expired" -> attempt.mayBeLost || world.scheduler.millis() - attempt.madeAtMillis >= DAY_MILLIS;
            default -> false;
        };
        SAME_OUTCOME.check(right, "the key of %s was said to be %s", attempt, outcome);
    }

    private void checkSuccess(
            Attempt attempt, Answer answer, JsonNode body, boolean isReplay, int sentAt, long sentAtMillis) {
        Attempt.Landing own = landingOf(attempt);
        // Once its derived key has lapsed, a request that landed is a rerun like any other.
        boolean lapsed = attempt.key() == null && world.scheduler.millis() - attempt.madeAtMillis >= DAY_MILLIS;
        boolean isRerun = lapsed
                && !truth.snapshotsOfItsRun(attempt).isEmpty()
                && (own == null
                        || own.snapshotIds().stream()
                                .noneMatch(id -> id.toString().equals(answer.snapshotId())));
        Attempt.Landing landing = isRerun ? null : own;
        List<Long> ids = landing != null ? landing.snapshotIds() : truth.snapshotsOfItsRun(attempt);
        if (lapsed && attempt.mayBeLost && landing == null && attempt.goal.run == null) {
            // A restore lost its landing, and a later metadata file that has it may have been registered since.
            Intent.Write write = attempt.writes().getFirst();
            ids = truth.since(world.log.start()).stream()
                    .flatMap(state -> state.meantBy(write.base()).stream())
                    .filter(table -> table.metadata().snapshot(write.plan().snapshotId) != null)
                    .map(_ -> write.plan().snapshotId)
                    .toList();
        }
        SAVED.check(landing != null || !ids.isEmpty(), "%s was called done, but its branch lacks it", attempt);
        SAME_OUTCOME.check(
                attempt.writes().isEmpty() || ids.contains(Long.valueOf(answer.snapshotId())),
                "%s landed as snapshot %s, and got %s",
                attempt,
                ids,
                answer);
        if (landing == null) {
            world.coverage.add("rerun done by " + attempt.request.operation());
        }
        if (attempt.request.operation() != Operation.COMMIT_TABLE) {
            return;
        }
        Version shown = Version.of(attempt.request.name(), body);
        if (landing == null || lapsed) {
            // The guards find a table that has lost its name too, and then show a version that had the commit.
            boolean keptName =
                    !lapsed && truth.keptName(attempt.writes().getFirst().base(), attempt.madeAt);
            FRESH_READS.check(wasCurrent(shown, keptName ? attempt.madeAt : 0), "%s got a stale table", attempt);
        } else if (!landing.version().isShownAs(shown) && !(isReplay && isReplayOf(landing.version(), shown, sentAt))) {
            world.coverage.add("replay of a later version");
            SAME_OUTCOME.check(lostAFile(landing.version()), "%s got another version", attempt);
            FRESH_READS.check(
                    shown.uuid().equals(landing.version().uuid()) && wasCurrent(shown, sentAt),
                    "%s got a stale table",
                    attempt);
        }
        // A replay must say that its commit landed, even if an engine has since deleted the dropped table's files.
        if (truth.now()
                .all()
                .noneMatch(table -> table.uuid().equals(shown.uuid()) && world.lake.hasLostAFileOf(table))) {
            NO_MISSING_FILE.check(
                    !lostAListBefore(shown, sentAtMillis), "%s got a version whose lists are gone", attempt);
            // An old version's file may be deleted just after the catalog has read it for this reply.
            String file = shown.metadata().metadataFileLocation();
            if (file == null || world.lake.exists(file) || world.lake.wasDeletedBefore(file, sentAtMillis)) {
                checkMetadataFile(body);
            }
        }
    }

    /** The landing that a success must show. A rerun that is done has none of its own. */
    private static Attempt.Landing landingOf(Attempt attempt) {
        List<Attempt.Landing> landings = attempt.goal.landings;
        return attempt.goal.run != null || attempt.landing != null || landings.isEmpty()
                ? attempt.landing
                : landings.getFirst();
    }

    private boolean lostAFile(Version version) {
        String file = version.metadata().metadataFileLocation();
        return lostAListBefore(version, Long.MAX_VALUE) || (file != null && !world.lake.exists(file));
    }

    private boolean lostAListBefore(Version version, long millis) {
        return version.metadata().snapshots().stream()
                .anyMatch(snapshot -> world.lake.wasDeletedBefore(snapshot.manifestListLocation(), millis));
    }

    private boolean wasCurrent(Version shown, int since) {
        return truth.since(since).stream().anyMatch(state -> state.all().anyMatch(table -> table.isShownAs(shown)));
    }

    /** A replay has its own version, with the properties that its table was shown with while the request was on its way. */
    private boolean isReplayOf(Version landed, Version shown, int since) {
        return truth.since(since).stream()
                .anyMatch(state ->
                        state.all().anyMatch(now -> now.uuid().equals(landed.uuid()) && landed.isShownAs(shown, now)));
    }

    private void checkMetadataFile(JsonNode body) {
        if (body.has("metadata-location")) {
            JsonNode file =
                    Json.of(world.lake.read(body.get("metadata-location").asText()), true);
            FRESH_READS.check(
                    file.equals(asStored(body.get("metadata"))),
                    "%s differs from its reply",
                    body.get("metadata-location"));
        }
    }

    /** Of the properties that replies are shown with, a file has only a window's. */
    private static JsonNode asStored(JsonNode metadata) {
        if (!metadata.path("properties").has(ShownProperties.MARKER)) {
            return metadata;
        }
        ObjectNode stored =
                JsonUtil.mapper().valueToTree(ShownProperties.ownOf(TableMetadataParser.fromJson(metadata)));
        if (metadata.path("properties").has(ShownProperties.PARTIAL)) {
            if (stored.has(GC_ENABLED)) {
                stored.set(ShownProperties.OWN_GC, stored.get(GC_ENABLED));
            }
            stored.put(GC_ENABLED, "false").put(ShownProperties.PARTIAL, "true");
        }
        return metadata.<ObjectNode>deepCopy().set("properties", stored);
    }

    static boolean isFinal(Reply reply) {
        PROGRESS.check(reply.status() != 500, "a node failed unexpectedly");
        return reply.status() < 429;
    }
}
