package io.waybill.ledger.raft.guard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import com.alipay.sofa.jraft.entity.LogId;
import io.waybill.ledger.raft.TestCluster.MemoryMarks;
import java.util.HashSet;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

class NotesTest {
    private final MemoryMarks storage = new MemoryMarks();
    private final Notes notes = new Notes(() -> "cluster/n1");

    @Test
    void theHighestNoteIsFoundAmongFewThatAreKeptWhateverLandsLate() {
        Random random = new Random(1);
        Set<Long> kept = new HashSet<>();
        Set<Long> late = new HashSet<>();
        for (long number = 1; number < 5000; number++) {
            kept.add(number);
            Notes.supersededBy(number).forEach(kept::remove);
            late.add(random.nextLong(1, number + 1));

            assertThat(Notes.highest(kept::contains)).isEqualTo(number);
            assertThat(Notes.highest(any -> kept.contains(any) || late.contains(any)))
                    .isEqualTo(number);
            assertThat(kept).hasSizeLessThan(26);
        }
    }

    @Test
    void aClosingThatLandsLateDoesNotCloseALaterNote() {
        Notes.Last first = notes.openAfter(notes.lastIn(storage));
        Notes.Last second = notes.openAfter(first);

        var _ = notes.close(first, new LogId(5, 1));
        assertThat(notes.lastIn(storage).isUnclosed()).isTrue();

        var _ = notes.close(second, new LogId(9, 1));
        assertThat(notes.lastIn(storage)).isEqualTo(new Notes.Last(storage, 2, new LogId(9, 1)));
    }

    @Test
    void aGatewaysPageIsNotTakenForANote() {
        storage.write("notes/cluster/n1/1", new byte[] {'<', '>'});
        assertThatIllegalStateException().isThrownBy(() -> notes.lastIn(storage));
    }
}
