package io.waybill.tables;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Ascii;
import io.waybill.protocol.Checks;
import io.waybill.protocol.Problem;
import java.util.List;
import java.util.function.Supplier;
import org.apache.iceberg.exceptions.CommitFailedException;
import org.jspecify.annotations.Nullable;

/** A request cannot be carried out. Whoever catches this records it before answering, so that it stays refused. */
public final class Refusal extends RuntimeException {
    private static final long serialVersionUID = 1;
    private static final int MAX_MESSAGE_CHARS = 1000;

    private final Problem problem;
    private final transient @Nullable Receipt original;
    private final boolean lostRace;
    private @Nullable String missingFile;
    private boolean failedValidation;

    private Refusal(Problem problem, String message, @Nullable Receipt original, boolean lostRace) {
        super(Ascii.truncate(message, MAX_MESSAGE_CHARS, "..."), null, false, false);
        this.problem = problem;
        this.original = original;
        this.lostRace = lostRace;
    }

    public Refusal(Problem problem, String message) {
        this(problem, message, null, false);
    }

    public static Refusal badRequest(String message) {
        return new Refusal(Problem.BAD_REQUEST, message);
    }

    public static Refusal missing(String file, String message) {
        Refusal refusal = badRequest(message);
        refusal.missingFile = file;
        return refusal;
    }

    public static Refusal conflict(String message) {
        return new Refusal(Problem.CONFLICT, message);
    }

    /** A conflict that only means someone else was quicker, which earns the writer a turn. */
    public static Refusal lostRace(String message) {
        return new Refusal(Problem.CONFLICT, message, null, true);
    }

    /** A conflict that no other try can win, since the checks that came with the commit forbid it. */
    public static Refusal failedValidation(String message) {
        Refusal refusal = badRequest(Checks.FAILED + message);
        refusal.failedValidation = true;
        return refusal;
    }

    /**
     * The request is not applied, and its sender must keep its files, since the catalog cannot tell whether they or the
     * same work are in the table. Every doubt gets this answer, which no client takes for "done".
     */
    public static Refusal cannotTell(String message) {
        return new Refusal(Problem.CANNOT_TELL, message);
    }

    /** The request's work, or every one of its files, is known to have landed. Its sender may take that for "done". */
    public static Refusal alreadyCommitted(String message, @Nullable Receipt original) {
        return new Refusal(Problem.ALREADY_COMMITTED, message, original, false);
    }

    /** Runs Iceberg's parsers or builders on a caller's input, and turns their complaints into refusals. */
    public static <T> T ifInvalid(Supplier<T> work) {
        try {
            return work.get();
        } catch (Refusal | Invariant.BrokenException e) {
            throw e;
        } catch (CommitFailedException e) {
            throw conflict(String.valueOf(e.getMessage()));
        } catch (RuntimeException e) {
            throw badRequest(requireNonNullElse(e.getMessage(), e.toString()));
        }
    }

    /** What can be read of a request that is refused anyway. */
    public static <T> List<T> orNone(Supplier<List<T>> read) {
        try {
            return read.get();
        } catch (Refusal _) {
            return List.of();
        }
    }

    public Problem problem() {
        return problem;
    }

    /** The file whose absence this tells of, if any. */
    public @Nullable String missingFile() {
        return missingFile;
    }

    public String reason() {
        return String.valueOf(getMessage());
    }

    public @Nullable Receipt original() {
        return original;
    }

    /** Whether clients delete their files at this status. */
    public boolean invitesCleanUp() {
        return problem.status() < Problem.TOO_LARGE.status();
    }

    public boolean isFailedValidation() {
        return failedValidation;
    }

    public boolean isLostRace() {
        return lostRace;
    }
}
