package io.waybill.client;

import com.fasterxml.jackson.databind.JsonNode;
import io.waybill.client.transport.Answer;
import io.waybill.client.transport.Call;
import io.waybill.client.transport.Sender;
import io.waybill.protocol.Checks;
import io.waybill.protocol.Headers;
import io.waybill.protocol.Keys;
import io.waybill.protocol.Problem;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.apache.iceberg.exceptions.CleanableFailure;
import org.apache.iceberg.exceptions.CommitFailedException;
import org.apache.iceberg.exceptions.CommitStateUnknownException;
import org.apache.iceberg.exceptions.RESTException;
import org.apache.iceberg.exceptions.ValidationException;
import org.apache.iceberg.rest.ErrorHandlers;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One logical commit, which lands at most once however often it is rebuilt and whichever process rebuilds it.
 *
 * <p>Iceberg and its engines delete a commit's files after a {@link CleanableFailure}. One is thrown only when the
 * catalog has refused every attempt that was sent so far, and has no earlier run of the commit's writer. So every change
 * is committed through {@link #run}, and built through {@link #step}.
 *
 * <p>For one thread at a time.
 */
public final class Commit {
    private static final Logger LOG = LoggerFactory.getLogger(Commit.class);
    private static final SecureRandom RANDOM = new SecureRandom();

    /** A builder's methods that leave its change and its manifests as they were sent. */
    static final Set<String> HARMLESS = Set.of("commit", "updateEvent", "toString", "hashCode");

    private final Supplier<UUID> key;
    private final Attempts attempts;
    private Map<String, String> summary = Map.of();

    /** Whether the application holds it, and so may use its key for more than one change. */
    private boolean exposed = true;

    /** Of the change that is being committed. */
    private Intent intent = Intent.ofRequest(List.of(), none -> {});

    private @Nullable Outcome receipt;

    /** Whether the application has read the key, and so may have handed it to a successor. */
    private volatile boolean handedOut;

    /** Whether the receipt came from anything but the first answer to an attempt of our own. */
    private boolean secondHand;

    /** Whether another process has held the key, and so may have an attempt on its way. */
    private boolean shared;

    /** Whether the chain of attempts may have grown since we last saw its end. */
    private boolean behind;

    /** Whether an attempt of our own got no answer. */
    private boolean unanswered;

    private Commit(Supplier<UUID> key, boolean resumed) {
        this.key = key;
        attempts = new Attempts(key, !resumed);
        shared = resumed;
        behind = resumed;
    }

    /** A new commit. Save its {@link #key} before committing, to resume it after a crash. */
    public static Commit create() {
        return create(System::currentTimeMillis);
    }

    /** For a change that the application commits without one. */
    static Commit implicit() {
        Commit commit = create();
        commit.exposed = false;
        return commit;
    }

    /** A key lasts a day, and an update may be open for longer, so it is minted when it is first needed. */
    static Commit create(LongSupplier clock) {
        return new Commit(new Lazy<>(() -> Keys.mint(clock.getAsLong(), RANDOM)), false);
    }

    /** The commit that a UUIDv7 names, whether or not it was sent before. */
    public static Commit resume(UUID key) {
        if (Keys.parse(key.toString()) == null) {
            throw new IllegalArgumentException("A commit's key must be a UUIDv7, and " + key + " is not");
        }
        return new Commit(() -> key, true);
    }

    /** Also names it by a writer's rising number, which needs no saved key. Each snapshot that it adds carries both. */
    public Commit asWriter(String name, long sequence) {
        summary = WriterRun.summary(name, sequence);
        return this;
    }

    public UUID key() {
        handedOut = true;
        return key.get();
    }

    /** How it landed, whether now or earlier. */
    public Outcome receipt() {
        if (receipt == null) {
            throw new IllegalStateException("Commit " + key.get() + " is not known to have landed");
        }
        return receipt;
    }

    boolean hasLanded() {
        return receipt != null;
    }

    /** Whether the application may resume it, and names no writer, whose number only a snapshot could keep. */
    boolean isGuardedByKeyAlone() {
        return exposed && summary.isEmpty();
    }

    /** Whether the application may rely on it to stop a rerun, by its writer's number or by a key that it has saved. */
    boolean guardsReruns() {
        return exposed && (!summary.isEmpty() || shared || handedOut);
    }

    /** Whether it stops the reruns that another would. */
    boolean standsFor(Commit other) {
        return other.summary.isEmpty() ? key.get().equals(other.key.get()) : summary.equals(other.summary);
    }

    Map<String, String> summary() {
        return summary;
    }

    /** Of the change that is being committed. */
    StepDigests digests() {
        return intent.digests();
    }

    /** Only a snapshot keeps a writer's number, so nothing would stop the rerun of a change that adds none. */
    void requireRoomForWriter(List<Long> addedSnapshots) {
        if (!summary.isEmpty() && addedSnapshots.isEmpty()) {
            throw new IllegalArgumentException("A writer's sequence guards only a change that adds a snapshot."
                    + " Commit this one without asWriter, under a saved key if it must not be applied twice");
        }
    }

    /** A refusal lets files be deleted, so it is given only once no attempt is on its way. */
    Outcome outcome(Sender sender) {
        Outcome end = attempts.follow(sender);
        return end.kind() == Outcome.Kind.UNSEEN && attempts.hasRefusals() ? withdraw(sender) : end;
    }

    /**
     * Builds and sends the commit, unless it has landed. Returns normally if it has, one way or another.
     *
     * @return whether {@code work} ran to its end
     */
    boolean run(Sender sender, Intent intent, Runnable work) {
        // Iceberg would clean up after a failed build, and delete the manifests of the one that landed.
        requireNotLanded();
        Intent before = this.intent;
        this.intent = intent;
        intent.close();
        boolean finished = false;
        try {
            if (!landedEarlier(sender)) {
                work.run();
                finished = true;
            }
        } catch (RuntimeException e) {
            if (hasLanded()) {
                LOG.warn("Commit {} has landed, but what follows it has failed", key.get(), e);
            } else if (!mayComeOfEarlierRun(e, intent) || !landedDespiteFailure(sender, intent)) {
                throw e;
            }
        } finally {
            behind = true;
            // An intent holds its updates, which StagedUpdates could then never forget.
            this.intent = before;
        }
        if (hasLanded() && secondHand) {
            requireSameChange(sender, intent);
        }
        return finished;
    }

    /** Iceberg throws the second kind if the snapshot that a rerun validates from has expired. */
    private static boolean mayComeOfEarlierRun(RuntimeException failure, Intent intent) {
        return failure instanceof CleanableFailure
                || (failure instanceof IllegalArgumentException && intent.namesRun());
    }

    /** A part of building the change. In a rerun it can fail just because the earlier run has changed the table. */
    <T extends @Nullable Object> T step(Sender sender, Intent intent, Supplier<T> work) {
        try {
            return work.get();
        } catch (RuntimeException e) {
            if (e instanceof CleanableFailure
                    ? landedDespiteFailure(sender, intent)
                    : isKnownToHaveLanded(sender, intent, e)) {
                var landed = new AlreadyCommittedException(
                        "An earlier run of commit " + key.get() + " has landed, and this one conflicts with it",
                        receipt);
                landed.addSuppressed(e);
                throw landed;
            }
            throw e;
        }
    }

    /** For a call to one of the change's builders. */
    void beforeCall(Sender sender, Intent intent, String method) {
        if (!HARMLESS.contains(method)) {
            requireOpen(sender, intent);
        }
    }

    /**
     * Comes before anything is added to a change, whose last sending may have landed unseen. Its next commit would then
     * take that receipt, and Iceberg's builders delete the manifests that an addition outdates.
     */
    void requireOpen(Sender sender, Intent intent) {
        if (intent.isClosed() && landedEarlier(sender)) {
            Outcome landed = receipt;
            receipt = null;
            behind = true;
            throw new AlreadyCommittedException(
                    "Commit " + key.get() + " has landed as it was sent, and takes no more. Put this in a new change",
                    landed);
        }
    }

    /** Whether an earlier sending turns out to have landed. A rebuild must ask: it would conflict with itself. */
    boolean landedEarlier(Sender sender) {
        if (hasLanded() || !(unanswered || behind)) {
            return false;
        }
        // A rebuild reuses the manifests of our own attempt, and may delete them, so that attempt must be over.
        learn(() -> unanswered ? withdraw(sender) : attempts.follow(sender));
        return hasLanded();
    }

    /**
     * Sends the next attempt, and takes the receipt or throws the refusal.
     *
     * @return false if what landed is another build of this commit
     */
    boolean send(Sender sender, Call call, Function<Answer, Outcome> receiptOf) {
        requireNotLanded();
        Call described = described(call, intent);
        while (!landedEarlier(sender)) {
            if (attempts.isWithdrawn()) {
                throw new WithdrawnException(key.get());
            }
            unanswered = true;
            Answer answer = attempts.send(sender, described, shared);
            if (!answer.is(Problem.KEY_REUSED)) {
                receipt = answer.isSuccess() ? receiptOf.apply(answer) : refuse(answer, sender);
                secondHand = "true".equals(answer.header(Headers.REPLAYED));
                unanswered = false;
                return true;
            }
            unanswered = false;
            shared = true;
            behind = true;
        }
        return false;
    }

    private Call described(Call call, Intent intent) {
        return exposed || intent.namesRun()
                ? call.with(Map.of(Headers.INTENT, intent.digests().text()))
                : call;
    }

    /** If not, no attempt so far can land any more, and the catalog knows of no earlier run. */
    private boolean landedDespiteFailure(Sender sender, Intent intent) {
        if (hasLanded()) {
            return true;
        }
        List<Call> questions = intent.questionsOfRun(attempts.holder());
        if (questions.isEmpty() && !shared && !handedOut && !unanswered) {
            return false;
        }
        Outcome end = learn(() -> attempts.settle(sender, closing(sender, intent, questions)));
        if (end.kind() == Outcome.Kind.DUPLICATE) {
            throw new AlreadyCommittedException(String.valueOf(end.message()), null);
        }
        if (end.kind() == Outcome.Kind.CANNOT_TELL) {
            throw new CannotTellException(String.valueOf(end.message()));
        }
        return hasLanded();
    }

    /**
     * What settles the key, so that it tells its other holders the same as this one. One snapshot does not show that all
     * of a transaction was applied, so its run is asked for under other keys, and never makes this one "committed".
     */
    private Call closing(Sender sender, Intent intent, List<Call> questions) {
        if (intent.isOneWholeStep() && !questions.isEmpty()) {
            return described(questions.get(0), intent);
        }
        return attempts.withdrawal(withStagedRun(ask(sender, questions).kind(), intent));
    }

    /** A staged snapshot may be the run, though its summary does not say whose it is. */
    private static Outcome.Kind withStagedRun(Outcome.Kind found, Intent intent) {
        return found == Outcome.Kind.REFUSED && intent.findsStagedRun() ? Outcome.Kind.CANNOT_TELL : found;
    }

    /** For a change that has nothing to send. It is done only if it is a rerun, which may have written to any ref. */
    void requireEarlierRun(RemoteTable table) {
        List<Call> questions = table.refNames().stream()
                .map(ref -> WriterRun.question(table, ref, summary, List.of(), attempts.holder()))
                .toList();
        Outcome found = ask(table.sender, questions);
        if (found.kind() == Outcome.Kind.CANNOT_TELL) {
            throw new CannotTellException(String.valueOf(found.message()));
        }
        if (found.kind() == Outcome.Kind.REFUSED) {
            requireRoomForWriter(List.of());
        }
    }

    /**
     * Asks for an earlier run, each question under a key of its own. Returns how the commit is to be refused: as a
     * duplicate if an answer shows the run, as "cannot tell" if one is in doubt, and plainly if all deny it.
     */
    private static Outcome ask(Sender sender, List<Call> questions) {
        Outcome found = new Outcome(Outcome.Kind.REFUSED, null, null, null);
        for (Call question : questions) {
            Outcome answer = create().attempts.settle(sender, question);
            if (answer.isCommitted() || answer.kind() == Outcome.Kind.DUPLICATE) {
                return new Outcome(Outcome.Kind.DUPLICATE, null, null, answer.message());
            }
            if (answer.kind() != Outcome.Kind.REFUSED) {
                found = new Outcome(Outcome.Kind.CANNOT_TELL, null, null, answer.message());
            }
        }
        return found;
    }

    private Outcome withdraw(Sender sender) {
        return attempts.settle(sender, attempts.withdrawal(Outcome.Kind.REFUSED));
    }

    /** For a failure that lets no files be deleted, and so may stand if the catalog cannot be asked. */
    private boolean isKnownToHaveLanded(Sender sender, Intent intent, RuntimeException failure) {
        behind |= handedOut;
        try {
            // That is what Iceberg throws for a column or a ref that exists, as it does in a writer's rerun.
            boolean mayClash = failure instanceof IllegalArgumentException && intent.isTransaction();
            return hasLanded()
                    || landedEarlier(sender)
                    || (mayClash
                            && ask(sender, intent.questionsOfRun(attempts.holder()))
                                            .kind()
                                    == Outcome.Kind.DUPLICATE);
        } catch (RuntimeException e) {
            failure.addSuppressed(e);
            return false;
        }
    }

    /** A key or a writer's number that was used for something else must not make this change count as done. */
    private void requireSameChange(Sender sender, Intent intent) {
        Outcome landed = receipt();
        if (!attempts.lastLookUp().path("outcome").asText().equals("committed")) {
            if (!namesWriter(intent)) {
                return; // A replay under our own key is of this very request.
            }
            receipt = null;
            learn(() -> attempts.follow(sender));
        }
        if (!intent.mayHaveMade(attempts.lastLookUp())) {
            receipt = null;
            behind = true;
            throw new IllegalStateException("The key or the writer's number of commit " + key.get()
                    + " belongs to another change, and this one was not applied: " + attempts.lastLookUp());
        }
        if (intent.asksMoreThan(attempts.lastLookUp(), namesWriter(intent))) {
            receipt = null;
            behind = true;
            // It may also be a rerun that has come to another value, and that must not be told to try under a new key.
            throw new AlreadyCommittedException(
                    "Commit " + key.get() + " has landed as another change, which did not ask for all that this one"
                            + " does. This one was not applied",
                    landed);
        }
        receipt = landed;
    }

    private boolean namesWriter(Intent intent) {
        return !summary.isEmpty() || intent.namesRun();
    }

    private void requireNotLanded() {
        if (hasLanded()) {
            throw new IllegalStateException("Commit " + key.get() + " has landed. Another change needs another Commit");
        }
    }

    private Outcome learn(Supplier<Outcome> question) {
        Outcome outcome;
        try {
            outcome = question.get();
        } catch (RuntimeException e) {
            // Even a refused look-up says nothing about the commit.
            throw new CommitStateUnknownException("Cannot tell what became of commit " + key.get(), e);
        }
        if (outcome.kind() == Outcome.Kind.EXPIRED) {
            throw unknown("has a key that is too old", "The catalog can no longer tell whether it landed");
        }
        receipt = outcome.isCommitted() ? outcome : null;
        secondHand = true;
        unanswered = false;
        behind = false;
        return outcome;
    }

    private Outcome refuse(Answer answer, Sender sender) {
        String message = answer.errorMessage();
        if (answer.is(Problem.KEY_EXPIRED)) {
            throw unknown("has a key that is too old", message);
        }
        unanswered = false;
        if (answer.status() == Problem.CONFLICT.status()) {
            attempts.pass(new Outcome(Outcome.Kind.REFUSED, null, null, message));
        } else {
            // Not every other refusal is recorded, and a link that is not must never be passed.
            behind = true;
        }
        if (answer.is(Problem.ALREADY_COMMITTED)) {
            JsonNode original = answer.json().get("original");
            throw new AlreadyCommittedException(message, original == null ? null : Outcome.of(original));
        }
        if (answer.is(Problem.CANNOT_TELL)) {
            throw new CannotTellException(message);
        }
        if (answer.is(Problem.BAD_REQUEST) && message.startsWith(Checks.FAILED)) {
            throw new ValidationException("%s", message.substring(Checks.FAILED.length()));
        }
        try {
            answer.orThrow(ErrorHandlers.tableCommitHandler());
        } catch (CommitFailedException conflict) {
            throw sender.policy().retriesConflicts() ? conflict : new ConflictException(conflict);
        }
        throw new IllegalStateException("Status " + answer.status() + " is no refusal");
    }

    private CommitStateUnknownException unknown(String what, @Nullable String detail) {
        return new CommitStateUnknownException("Commit " + key.get() + " " + what, new RESTException("%s", detail));
    }
}
