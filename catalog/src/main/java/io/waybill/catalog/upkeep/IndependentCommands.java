package io.waybill.catalog.upkeep;

import io.waybill.ledger.Command;
import io.waybill.ledger.Condition;
import io.waybill.ledger.Ledger;
import io.waybill.ledger.Verdict;
import io.waybill.tables.files.Parallel;
import java.util.List;

/**
 * Sends many of the {@link Janitor}'s small commands through the log as one, so that they share its syncs and marks.
 * No edit applies without its own command's conditions, and a command that has gone stale holds back no other.
 */
final class IndependentCommands {
    /** Conditions quote whole rows, and a namespace's may have a megabyte. */
    private static final int MAX_QUOTED_BYTES = 256 << 10;

    private IndependentCommands() {}

    /** @param commands have no keys, and none edits a row that another requires */
    static void propose(Ledger ledger, List<Command> commands) {
        List<Command> current = commands.stream()
                .filter(command -> command.conditions().stream().allMatch(it -> it.holds(ledger.rows())))
                .toList();
        if (current.isEmpty()) {
            return;
        }
        Command joined = new Command(
                null,
                current.stream().flatMap(it -> it.conditions().stream()).toList(),
                current.stream().flatMap(it -> it.edits().stream()).toList());
        if (current.size() == 1) {
            Parallel.await(ledger.propose(joined));
        } else if (quotedBytes(joined) > MAX_QUOTED_BYTES
                || !(Parallel.await(ledger.propose(joined)) instanceof Verdict.Applied)) {
            // Halves are overtaken less often, and they bound the number of tries.
            propose(ledger, current.subList(0, current.size() / 2));
            propose(ledger, current.subList(current.size() / 2, current.size()));
        }
    }

    private static long quotedBytes(Command command) {
        return command.conditions().stream()
                .mapToLong(it -> it instanceof Condition.StartsWith(byte[] _, byte[] prefix) ? prefix.length : 0)
                .sum();
    }
}
