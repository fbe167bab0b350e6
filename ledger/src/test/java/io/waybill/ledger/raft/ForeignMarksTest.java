package io.waybill.ledger.raft;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Longs;
import io.waybill.ledger.UnavailableException;
import io.waybill.ledger.raft.guard.DataDirectory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A gateway can answer for any file with a page of its own. That is no mark, and says nothing. */
class ForeignMarksTest {
    private static final byte[] PAGE = "<html>Back in a moment</html>".getBytes(UTF_8);
    private static final long OWN = 7;
    private static final String HOLDER = "taken-over-by";
    private static final String NOTICE = "replaced/" + DataDirectory.name(OWN);

    private final TestCluster.MemoryMarks marks = new TestCluster.MemoryMarks();
    private final List<String> halts = new ArrayList<>();
    private final ManualClock clock = new ManualClock();
    private final Member self = new Member("n1", "127.0.0.1", 1, 2);
    private final RaftConfig config = new RaftConfig(self, List.of(self), Path.of("unused"), marks).clock(clock);
    private final TakeoverFence fence = new TakeoverFence(config, () -> OWN, halts::add);
    private final Epochs epochs = new Epochs(config);

    @Test
    void aPageIsNoTakeover() {
        fence.look();
        marks.write(HOLDER, PAGE);
        marks.write(NOTICE, PAGE);
        fence.look();
        assertThat(halts).isEmpty();
        assertThat(fence.isOpen()).isTrue();
    }

    @Test
    void aPageIsNoWordFromStorage() {
        marks.write(HOLDER, PAGE);
        fence.look();
        assertThat(fence.isOpen()).isFalse();

        marks.write(NOTICE, PAGE);
        fence.look();
        assertThatThrownBy(fence::requireNotReplaced).isInstanceOf(IllegalStateException.class);
        assertThat(fence.allowsReads()).isFalse();
        assertThat(fence.isOpen()).isFalse();
    }

    @Test
    void aPageIsNoNoticeOfReplacement() {
        marks.write(HOLDER, Longs.toByteArray(8));
        marks.write(NOTICE, PAGE);
        fence.look();
        assertThat(halts).isEmpty();
        assertThat(fence.isOpen()).isFalse();

        marks.write(NOTICE, Longs.toByteArray(8));
        fence.look();
        assertThat(halts).hasSize(1);
    }

    /** As for a node that was paused throughout the takeover, and has yet to look again. */
    @Test
    void aLookFromBeforeATakeoverConfirmsNothingAfterIt() {
        marks.write(DataDirectory.name(OWN) + "/n1", new byte[1]);
        fence.look();
        fence.requireNotReplaced();

        var _ = epochs.claim(8, List.of());

        assertThatThrownBy(fence::requireNotReplaced).isInstanceOf(UnavailableException.class);
        assertThat(halts).hasSize(1);
    }

    @Test
    void aLookFromBeforeTheMachineWasSuspendedConfirmsNothing() {
        fence.requireNotReplaced();
        marks.write(NOTICE, Longs.toByteArray(8));
        clock.suspendFor(Duration.ofHours(1));

        assertThat(fence.allowsReads()).isFalse();
        assertThatThrownBy(fence::requireNotReplaced).isInstanceOf(UnavailableException.class);
    }

    @Test
    void aLateWriteOfAnEarlierTakeoverBringsNoReplacedClusterBack() {
        marks.write(DataDirectory.name(OWN) + "/n1", new byte[1]);
        var _ = epochs.claim(8, List.of());
        marks.write(HOLDER, Longs.toByteArray(OWN));

        fence.look();

        assertThat(fence.isOpen()).isFalse();
        assertThat(halts).hasSize(1);
    }

    @Test
    void aSuccessorIsFoundUnderALocationThatNoLongerComesFirst() {
        var _ = epochs.claim(8, List.of(DataDirectory.name(OWN)));
        marks.moveToASecondLocation();

        assertThat(epochs.isReplaced(DataDirectory.name(OWN))).isTrue();
        assertThat(epochs.successorsOf(DataDirectory.name(OWN))).containsExactly(DataDirectory.name(8));
    }

    @Test
    void aPageIsNoEndOfAnEpoch() {
        Epoch epoch = epochs.claim(OWN, List.of()).epoch();
        marks.write("epochs/ended/0000000001-" + DataDirectory.name(OWN), PAGE);

        assertThatThrownBy(() -> epochs.hasEnded(epoch)).isInstanceOf(IllegalStateException.class);
    }

    @Test
    void aPageIsNoEndOfATerm(@TempDir Path dir) {
        try (DataDirectory directory = DataDirectory.open(dir, new Member("n1", "127.0.0.1", 1, 2))) {
            marks.write("term-ends/" + DataDirectory.name(directory.cluster()) + "/1", PAGE);
            assertThatThrownBy(() -> new TermEnds(marks, directory, null).of(1))
                    .isInstanceOf(IllegalStateException.class);
        }
    }
}
