package io.waybill.harness.faults.node;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.waybill.ledger.Command;
import io.waybill.ledger.ForwardingLedger;
import io.waybill.ledger.KeyRecord;
import io.waybill.ledger.Ledger;
import io.waybill.ledger.Verdict;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Mistakes that a node can be started with, to show that the checks can fail. */
public enum PlantedBug {
    NONE,
    /** The pointer moves in one log entry and the key is recorded in the next. */
    KEY_APART,
    /** Reads do not wait for a read index. */
    STALE_READS,
    /** A refusal is sent without going through the log. */
    UNRECORDED_REFUSAL,
    /** A key's record is forgotten after three seconds. */
    EARLY_EXPIRY,
    /** A node trusts whatever disk it starts with. */
    NO_DISK_GUARD;

    Ledger plantIn(Ledger real, Switches switches) {
        return switch (this) {
            case KEY_APART -> new KeyApart(real, switches);
            case STALE_READS -> new StaleReads(real);
            case UNRECORDED_REFUSAL -> new UnrecordedRefusal(real);
            case EARLY_EXPIRY -> new EarlyExpiry(real);
            case NONE, NO_DISK_GUARD -> real;
        };
    }

    private static final class KeyApart extends ForwardingLedger {
        private final Switches switches;

        KeyApart(Ledger real, Switches switches) {
            super(real);
            this.switches = switches;
        }

        @Override
        public CompletableFuture<Verdict> propose(Command command) {
            if (command.claim() == null || command.edits().isEmpty()) {
                return super.propose(command);
            }
            Command key = new Command(command.claim(), List.of(), List.of());
            return super.propose(new Command(null, command.conditions(), command.edits()))
                    .thenComposeAsync(
                            verdict -> verdict instanceof Verdict.Applied ? proposeKey(key) : completedFuture(verdict));
        }

        private CompletableFuture<Verdict> proposeKey(Command key) {
            switches.reach(Switches.CrashPoint.BEFORE_SEPARATE_KEY);
            return super.propose(key);
        }
    }

    private static final class StaleReads extends ForwardingLedger {
        StaleReads(Ledger real) {
            super(real);
        }

        @Override
        public CompletableFuture<Void> sync() {
            return completedFuture(null);
        }
    }

    private static final class UnrecordedRefusal extends ForwardingLedger {
        UnrecordedRefusal(Ledger real) {
            super(real);
        }

        @Override
        public CompletableFuture<Verdict> propose(Command command) {
            return super.propose(
                    command.edits().isEmpty() ? new Command(null, command.conditions(), List.of()) : command);
        }
    }

    private static final class EarlyExpiry extends ForwardingLedger {
        EarlyExpiry(Ledger real) {
            super(real);
        }

        @Override
        public CompletableFuture<Verdict> propose(Command command) {
            return super.propose(command)
                    .thenApply(verdict -> verdict instanceof Verdict.Duplicate(KeyRecord original) && isOld(original)
                            ? new Verdict.Expired()
                            : verdict);
        }

        @Override
        public @Nullable KeyRecord record(UUID key) {
            KeyRecord record = super.record(key);
            return record == null || isOld(record) ? null : record;
        }

        private boolean isOld(KeyRecord record) {
            return now() - record.decidedAtMillis() > 3000;
        }
    }
}
