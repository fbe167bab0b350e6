package io.waybill.ledger.raft.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.FSMCaller;
import com.alipay.sofa.jraft.closure.ClosureQueueImpl;
import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.NodeId;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.option.BallotBoxOptions;
import com.google.common.reflect.Reflection;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A leader's count, step by step. Node A leads, and every voter has marked the term's first entry and opened a note. */
class CommitGateTest {
    private static final long TERM = 7;
    private static final long NOTE = 11;
    private static final PeerId A = new PeerId("a", 1);
    private static final PeerId B = new PeerId("b", 1);
    private static final PeerId C = new PeerId("c", 1);
    private static final PeerId D = new PeerId("d", 1);

    private Configuration voters = new Configuration(List.of(A, B, C));
    private long nanos;
    private long last;
    private long ownNote = NOTE;
    private final CommitGate gate = new CommitGate(A, () -> TERM, () -> nanos);

    @BeforeEach
    void beginTerm() {
        BallotBoxOptions options = new BallotBoxOptions();
        options.setWaiter(Reflection.newProxy(FSMCaller.class, (_, _, _) -> true));
        options.setClosureQueue(new ClosureQueueImpl(Engine.GROUP));
        options.setNodeId(new NodeId(Engine.GROUP, A));
        gate.init(options);
        gate.vouchUnder(() -> ownNote);
        gate.resetPendingIndex(1);
        append();
        sync(A, B, C);
        mark(A, B, C);
    }

    @Test
    void anEntryCommitsWithoutMarksOnceTheLastVoterVouches() {
        append();
        sync(A, B);
        assertThat(isCommitted()).isFalse();
        assertThat(gate.needsMarks()).isFalse();

        sync(C);
        assertThat(isCommitted()).isTrue();
    }

    @Test
    void aSyncUnderANoteThatWasOpenedAfterTheAppendDoesNotCount() {
        append();
        sync(A, B);
        gate.heard(TERM, C, NOTE + 1, 0);
        syncUnder(NOTE + 1, C);
        sync(A, B);

        assertThat(isCommitted()).isFalse();
        assertThat(gate.needsMarks()).isTrue();
        mark(A, C);
        assertThat(isCommitted()).isTrue();
    }

    @Test
    void aSyncOfAFollowerThatHasStoppedVouchingDoesNotCount() {
        append();
        sync(A, B);
        syncUnder(Vouches.CLOSED, C);
        assertThat(isCommitted()).isFalse();
    }

    @Test
    void aSyncOfALeaderThatHasStoppedVouchingDoesNotCount() {
        append();
        sync(B, C);
        ownNote = Vouches.CLOSED;
        sync(A);
        assertThat(isCommitted()).isFalse();
    }

    @Test
    void aReplyOfAnEarlierTermDoesNotCount() {
        append();
        sync(A, B);
        gate.heard(TERM - 1, C, NOTE, last);
        gate.commitAt(last, last, C);
        assertThat(isCommitted()).isFalse();
    }

    @Test
    void vouchesCountAfterAChangeOfVotersOnlyOnceEveryVoterHasMarkedIt() {
        Configuration former = voters;
        voters = new Configuration(List.of(A, B, D));
        gate.appendPendingTask(voters, former, _ -> {});
        last++;
        sync(A, B, C, D);
        assertThat(isCommitted()).isFalse();
        mark(A, B, C, D);
        append();
        sync(A, B, D);
        mark(A, B);

        append();
        sync(A, B, D);
        assertThat(isCommitted()).isFalse();
        mark(A, B);
        assertThat(gate.wantedMarks()).containsOnlyKeys(D);
        mark(D);

        append();
        sync(A, B, D);
        assertThat(isCommitted()).isTrue();
    }

    @Test
    void marksStartAtOnceWhileAVoterIsOut() {
        gate.heard(TERM, C, Vouches.UNABLE, 0);
        append();
        sync(A, B);

        assertThat(gate.needsMarks()).isTrue();
        assertThat(gate.wantsNotes()).isFalse();
    }

    @Test
    void onlyTheFirstEntryWaitsForASlowVoterAndItsVouchStillCounts() {
        append();
        sync(A, B);
        nanos += CommitGate.GRACE.toNanos();
        assertThat(gate.needsMarks()).isTrue();
        sync(C);

        append();
        sync(A, B);
        assertThat(gate.needsMarks()).isTrue();
        sync(C);
        assertThat(isCommitted()).isTrue();

        append();
        sync(A, B);
        assertThat(gate.needsMarks()).isFalse();
    }

    @Test
    void notesAreNotWantedWhileAVoterLagsOrNoCommandComes() {
        append();
        sync(A, B);
        assertThat(gate.wantsNotes()).isTrue();
        nanos += Duration.ofSeconds(1).toNanos();
        assertThat(gate.wantsNotes()).isFalse();

        sync(C);
        append();
        sync(A, B, C);
        assertThat(gate.wantsNotes()).isTrue();
        nanos += Duration.ofSeconds(10).toNanos();
        assertThat(gate.wantsNotes()).isFalse();
    }

    private void append() {
        gate.appendPendingTask(voters, null, (CommitGate.OfCommands) _ -> {});
        last++;
    }

    private void sync(PeerId... peers) {
        List.of(peers).forEach(peer -> syncUnder(NOTE, peer));
    }

    private void syncUnder(long note, PeerId peer) {
        if (!peer.equals(A)) {
            gate.heard(TERM, peer, note, last);
        }
        gate.commitAt(last, last, peer);
    }

    private void mark(PeerId... peers) {
        List.of(peers).forEach(peer -> gate.marked(peer, new LogId(last, TERM)));
    }

    private boolean isCommitted() {
        return gate.getLastCommittedIndex() == last;
    }
}
