package io.waybill.harness.faults.history;

import com.google.errorprone.annotations.FormatMethod;
import org.jspecify.annotations.Nullable;

/** What a fault run checks. docs/internals/fault-tests.md says what breaks each one. */
public enum Promise {
    DURABLE("An acknowledged commit survives"),
    AT_MOST_ONCE("A commit takes effect at most once"),
    SAME_OUTCOME("A retry gets the original outcome"),
    REFUSAL_IS_FINAL("A refused commit never lands"),
    NO_FALSE_REFUSAL("A sound commit lands, or meets a conflict"),
    KEY_LIFETIME("Keys are good for 24 hours, then refused"),
    LINEAR_HISTORY("Each table has one linear history"),
    WHOLE_TRANSACTIONS("Transactions are all-or-nothing"),
    LINEARIZABLE("Loads are linearizable"),
    NO_MISSING_FILE("No load points at a missing file"),
    MINORITY_REFUSES("A minority refuses commits and loads"),
    BOUNDED_REFUSAL("A minority answers in bounded time"),
    RECOVERS("Service resumes with no operator"),
    REPLICAS_AGREE("Replicas hold the same state"),
    ENOUGH_LOAD("The run had enough load to tell");

    private final String text;

    Promise(String text) {
        this.text = text;
    }

    public String text() {
        return text;
    }

    @FormatMethod
    public Violation broken(String format, @Nullable Object... evidence) {
        return new Violation(this, String.format(format, evidence));
    }
}
