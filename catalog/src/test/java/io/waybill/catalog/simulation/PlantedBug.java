package io.waybill.catalog.simulation;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.waybill.catalog.keys.Outcome;
import io.waybill.ledger.Command;
import io.waybill.ledger.Edit;
import io.waybill.ledger.ForwardingLedger;
import io.waybill.ledger.ForwardingRows;
import io.waybill.ledger.KeyRecord;
import io.waybill.ledger.Ledger;
import io.waybill.ledger.Rows;
import io.waybill.ledger.Verdict;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/** Ways to get a ledger wrong, each with the promise that it breaks. They show that the checks can fail. */
enum PlantedBug {
    KEY_RECORDED_APART_FROM_THE_POINTER(Promise.SAVED),
    READ_WITHOUT_ITS_INDEX(Promise.FRESH_READS),
    UNRECORDED_REFUSAL(Promise.REFUSAL_IS_FINAL),
    EARLY_EXPIRY(Promise.SAME_OUTCOME),
    UNCHECKED_CONDITIONS(Promise.LINEAR_HISTORY),
    FORGOTTEN_NOTES(Promise.AT_MOST_ONCE),
    RECORD_THAT_MISSES_A_CHANGE(Promise.FRESH_READS);

    final Promise breaks;

    PlantedBug(Promise breaks) {
        this.breaks = breaks;
    }

    Ledger plantIn(Ledger ledger) {
        return new Buggy(ledger, this);
    }

    private static final class Buggy extends ForwardingLedger {
        private final Ledger ledger;
        private final PlantedBug bug;

        Buggy(Ledger ledger, PlantedBug bug) {
            super(ledger);
            this.ledger = ledger;
            this.bug = bug;
        }

        @Override
        public CompletableFuture<Verdict> propose(Command command) {
            Command keyless = new Command(null, command.conditions(), command.edits());
            boolean addsFiles = command.edits().stream().anyMatch(Edit.Note.class::isInstance);
            boolean refuses =
                    command.claim() != null && Outcome.read(command.claim().outcome()) instanceof Outcome.Refused;
            return switch (bug) {
                case KEY_RECORDED_APART_FROM_THE_POINTER ->
                    addsFiles
                            ? ledger.propose(new Command(command.claim(), command.conditions(), List.of()))
                                    .thenCompose(first -> first instanceof Verdict.Applied
                                            ? ledger.propose(keyless)
                                            : completedFuture(first))
                            : ledger.propose(command);
                case UNRECORDED_REFUSAL -> refuses ? refuseUnrecorded(command) : ledger.propose(command);
                case EARLY_EXPIRY ->
                    ledger.propose(command)
                            .thenApply(verdict ->
                                    verdict instanceof Verdict.Duplicate(KeyRecord record) && isForgotten(record)
                                            ? new Verdict.Expired()
                                            : verdict);
                case UNCHECKED_CONDITIONS ->
                    ledger.propose(addsFiles ? new Command(command.claim(), List.of(), command.edits()) : command);
                // A census has no conditions, and without one nothing would land at all.
                case FORGOTTEN_NOTES ->
                    ledger.propose(new Command(
                            command.claim(),
                            command.conditions(),
                            command.edits().stream()
                                    .filter(edit -> !(edit instanceof Edit.Note)
                                            || command.conditions().isEmpty())
                                    .toList()));
                case READ_WITHOUT_ITS_INDEX, RECORD_THAT_MISSES_A_CHANGE -> ledger.propose(command);
            };
        }

        @Override
        public CompletableFuture<Void> sync() {
            return bug == READ_WITHOUT_ITS_INDEX ? completedFuture(null) : ledger.sync();
        }

        @Override
        public Rows rows() {
            return bug != RECORD_THAT_MISSES_A_CHANGE
                    ? ledger.rows()
                    : new ForwardingRows(ledger.rows()) {
                        // Some changes get the stamp of the one before.
                        @Override
                        public long stamp(int family) {
                            long stamp = real.stamp(family);
                            return stamp == NO_STAMP ? stamp : stamp / 4;
                        }
                    };
        }

        @Override
        public KeyRecord record(UUID key) {
            KeyRecord record = ledger.record(key);
            return record != null && isForgotten(record) ? null : record;
        }

        /** It does make sure that the key is undecided, and only leaves it so. */
        private CompletableFuture<Verdict> refuseUnrecorded(Command command) {
            return ledger.propose(new Command(null, command.conditions(), List.of()))
                    .thenApply(verdict -> {
                        KeyRecord record = ledger.record(command.claim().key());
                        return record == null ? verdict : new Verdict.Duplicate(record);
                    });
        }

        private boolean isForgotten(KeyRecord record) {
            return bug == EARLY_EXPIRY
                    && now() - record.decidedAtMillis() > Duration.ofHours(23).toMillis();
        }
    }
}
