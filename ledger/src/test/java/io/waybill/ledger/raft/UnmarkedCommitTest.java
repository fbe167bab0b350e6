package io.waybill.ledger.raft;

import static com.google.common.base.Preconditions.checkState;
import static io.waybill.ledger.raft.TestCluster.await;
import static io.waybill.ledger.raft.TestCluster.bytes;
import static io.waybill.ledger.raft.TestCluster.insert;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.waybill.ledger.Verdict;
import io.waybill.ledger.raft.net.Topic.Lane;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A cluster that may vouch commits without marks, and never serves without such a commit while any disk holds it. */
class UnmarkedCommitTest extends ForgetfulDisks {
    @ParameterizedTest
    @CsvSource({"3, true", "3, false", "5, false"})
    void disksThatGoBackByAMomentDoNotElectWithoutTheLastHolder(int voters, boolean holderLeads) throws IOException {
        commitUnmarked(voters);
        String holder = holderLeads
                ? cluster.leader()
                : cluster.others(cluster.leader()).getFirst();
        List<String> forgetful = cluster.others(holder);
        losePower();
        rollBackAndStart(forgetful);

        assertAllWaitFor(holder);
        cluster.start(holder);
        assertThat(cluster.ids()).allMatch(id -> cluster.has(id, "acknowledged"));
        cluster.assertReplicasAgree();
    }

    /** What every disk has lost is noticed only once a background mark or a closing mark has it. */
    @ParameterizedTest
    @ValueSource(strings = {"\\p{XDigit}{16}/.*", "closings/.*"})
    void votersThatAllGoBackBehindAnyMarkDoNotServe(String written) throws IOException {
        commitUnmarked(3);
        List<String> ids = cluster.ids();
        cluster.marks.beforeWrite = name -> checkState(name.matches(written));
        cluster.time.resume();
        ids.forEach(written.startsWith("closings") ? cluster::awaitClosed : this::awaitMarkOfTheCommit);
        losePower();
        rollBackAndStart(ids);

        await().until(() -> ids.stream().allMatch(id -> problemOf(id).startsWith("No voter's disk has")));
        assertNoLeader();
    }

    @Test
    void aVoterThatHasNoFloorDoesNotCloseItsNoteWhenItStops() throws IOException {
        commitUnmarked(3);
        losePower();
        rollBackAndStart(List.of("n1", "n2"));
        assertAllWaitFor("n3");

        List.of("n1", "n2").forEach(cluster::stop);
        List.of("n1", "n2").forEach(cluster::start);

        assertAllWaitFor("n3");
    }

    @Test
    void closingMarksShowTwoDisksThatWentBackAfterTheThirdHadGone() throws IOException {
        commitUnmarked(3);
        cluster.marks.beforeWrite = name -> checkState(name.startsWith("closings/"));
        cluster.crash("n3");
        cluster.time.resume();
        cluster.awaitClosed("n1", "n2");
        losePower();
        rollBackAndStart(List.of("n1", "n2"));

        assertAllWaitFor("n3");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> cluster.node("n1").trustDisk())
                .withMessageContaining("another reason");
    }

    /** The leader could still count the restarted voter's reply, for an entry that is on its way to the other. */
    @Test
    void aVoterThatStillVouchesGivesNoFloorUntilItHasStopped() throws IOException {
        startVouching(3);
        String leader = cluster.leader();
        String restarted = cluster.others(leader).getFirst();
        String witness = cluster.others(leader).getLast();
        cluster.block(witness, restarted); // If it heard of a mark of the commit, the disk would not pass for intact.
        commitUnmarked();
        cluster.block(leader, witness); // A leader that lost the other voter first would tell this one to stop.
        cluster.isolate(leader);
        cluster.crash(restarted);
        // The restarted voter can recover its term, and so lacks only a floor.
        cluster.marks.beforeWrite = name -> checkState(name.startsWith("terms/"));
        cluster.unblock(witness, restarted);
        rollBackAndStart(List.of(restarted));
        await().until(() -> problemOf(restarted).endsWith("with [" + leader + "]"));
        await().during(Duration.ofSeconds(2))
                .until(() -> !Connection.guardOf(cluster.node(restarted)).mayFollow());

        cluster.marks.beforeWrite = _ -> {};
        cluster.time.resume();
        assertThat(cluster.has(restarted, "acknowledged")).isTrue();
    }

    @Test
    void aFollowerThatGoesBackByAMomentCatchesUpFromTheLeader() throws IOException {
        commitUnmarked(3);
        String follower = cluster.others(cluster.leader()).getFirst();
        cluster.crash(follower);
        cluster.marks.beforeWrite = _ -> {};
        cluster.time.resume();
        rollBackAndStart(List.of(follower));

        assertThat(cluster.has(follower, "acknowledged")).isTrue();
        cluster.assertReplicasAgree();
    }

    @Test
    void allVotersResumeAfterAPowerCutAndCommitWithoutMarksAgain() throws IOException {
        commitUnmarked(3);
        losePower();

        assertThat(cluster.startAll().ids()).allMatch(id -> cluster.has(id, "acknowledged"));
        cluster.awaitVouching();
    }

    @Test
    void twoOfThreeResumeAfterAPowerCutOnceTheOperatorTrustsOneDisk() throws IOException {
        commitUnmarked(3);
        losePower();
        rollBackAndStart(List.of("n1"));
        cluster.start("n2");
        assertAllWaitFor("n3");
        assertThat(problemOf("n1")).contains("waybill cluster trust-disk");

        cluster.node("n1").trustDisk();

        assertThat(cluster.ids()).allMatch(id -> cluster.has(id, "acknowledged"));
        cluster.write("n1", "later");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> cluster.node("n1").trustDisk())
                .withMessageContaining("does not wait");
    }

    /** That voter cannot read its marks. The second voter must then take its floor from the trusted one alone. */
    @Test
    void theOperatorCanTrustADiskThatWaitsForALongerLogWhoseVoterCannotLead() throws IOException {
        commitUnmarked(3);
        losePower();
        cluster.marks.beforeRead = name -> checkState(!name.contains("/n3"));
        cluster.start("n3");
        // These now stand for intact disks, which the last entry of n3 never reached.
        rollBackAndStart(List.of("n1", "n2"));
        await().until(() -> Connection.guardOf(cluster.node("n1")).mayFollow()
                && Connection.guardOf(cluster.node("n2")).mayFollow());
        assertNoLeader();
        assertThat(problemOf("n1")).contains("waybill cluster trust-disk", "the longer log of", "n3");

        cluster.node("n1").trustDisk();

        await().until(() -> cluster.node("n2").status().ready());
        cluster.write("n1", "later");
    }

    @Test
    void twoOfThreeResumeAloneAfterACleanStop() {
        cluster = vouchingCluster();
        cluster.write("n1", "acknowledged");
        cluster.ids().parallelStream().forEach(cluster::stop);

        assertTwoResume();
    }

    @Test
    void twoOfThreeResumeAloneIfThePowerFailsWhileTheyAreIdle() {
        cluster = vouchingCluster();
        cluster.write("n1", "acknowledged");
        cluster.awaitClosed("n1", "n2", "n3");
        cluster.close();

        assertTwoResume();
    }

    @Test
    void aVoterThatClosedWhenAnotherWentLetsThatOneResumeWithoutTheThird() {
        cluster = vouchingCluster();
        cluster.crash("n1");
        cluster.write("n3", "acknowledged");
        cluster.awaitClosed("n2");
        cluster.close();

        assertTwoResume();
    }

    @Test
    void votersCloseTheirNotesUnderLoadWhileAnotherLags() {
        cluster = vouchingCluster();
        String leader = cluster.leader();
        List<String> followers = cluster.others(leader);

        await().until(() -> {
            Connection.between(cluster.node(leader), followers.getFirst(), Lane.LOG)
                    .forEach(Connection::loseReplies);
            cluster.touch(leader);
            return cluster.isClosed(leader) && cluster.isClosed(followers.getLast());
        });
    }

    @Test
    void anUnclosedNoteCountsWhenAnotherLocationComesFirst() throws IOException {
        commitUnmarked(3);
        losePower();
        TestCluster.MemoryMarks former = cluster.marks.moveToASecondLocation();
        rollBackAndStart(List.of("n1", "n2"));
        assertAllWaitFor("n3");

        cluster.start("n3");
        assertThat(cluster.has("n1", "acknowledged")).isTrue();
        await().until(() -> TestCluster.isClosedIn(former, "n1"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void nothingCommitsOnceStorageHasRefusedReadsOrWritesForSeconds(boolean reads) {
        cluster = vouchingCluster();
        if (reads) {
            cluster.marks.beforeRead = _ -> checkState(false);
        } else {
            cluster.marks.beforeWrite = _ -> checkState(false);
        }
        cluster.outlastVouching();

        CompletableFuture<Verdict> verdict = cluster.node("n1").propose(insert("during", bytes("")));
        await().during(Duration.ofSeconds(3)).until(() -> !verdict.isDone());

        cluster.marks.beforeRead = cluster.marks.beforeWrite = _ -> {};
        assertThat(verdict.join()).isEqualTo(new Verdict.Applied());
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void nobodyOpensANoteIfOneVoterMarksEveryCommitOrVotesAlone(int voters) {
        cluster = new TestCluster(root, voters);
        cluster.tuning = config -> config.marksEveryCommit(config.self().id().equals("n3"));
        cluster.startAll();

        await().during(Duration.ofSeconds(3)).until(() -> {
            cluster.touch("n1");
            return cluster.marks.list("notes/").isEmpty();
        });
    }

    private TestCluster vouchingCluster() {
        return new TestCluster(root, 3).markingEveryCommit(false).startAll().awaitVouching();
    }

    private void commitUnmarked(int voters) throws IOException {
        startVouching(voters);
        commitUnmarked();
    }

    private void startVouching(int voters) {
        cluster = new TestCluster(root, voters).markingEveryCommit(false);
        cluster.tuning = config -> config.electionTimeout(Duration.ofSeconds(2));
        cluster.startAll().stopTimeWhileVouching();
    }

    /** Commits a row while storage takes no write, and keeps each disk as it was just before. The clocks stay stopped. */
    private void commitUnmarked() throws IOException {
        cluster.marks.beforeWrite = _ -> checkState(false);
        for (String id : cluster.ids()) {
            DiskFaults.snapshot(cluster.directory(id), root.resolve("old-" + id));
        }
        cluster.write(cluster.leader(), "acknowledged");
    }

    private void awaitMarkOfTheCommit(String id) {
        await().until(() -> cluster.node(id).rows().get(bytes("acknowledged")) != null);
        cluster.awaitMarkOf(id);
    }

    private void losePower() {
        cluster.close();
        cluster.marks.beforeWrite = _ -> {};
        cluster.time.resume();
    }

    private void rollBackAndStart(List<String> ids) throws IOException {
        for (String id : ids) {
            DiskFaults.rollBack(cluster.directory(id), root.resolve("old-" + id));
            cluster.start(id);
        }
    }

    private void assertAllWaitFor(String absent) {
        await().untilAsserted(() -> assertThat(cluster.ids())
                .extracting(this::problemOf)
                .allMatch(text -> text.endsWith("[" + absent + "]")));
        assertNoLeader();
    }

    private void assertTwoResume() {
        cluster.start("n1");
        cluster.start("n2");
        assertThat(cluster.has("n2", "acknowledged")).isTrue();
        cluster.write("n1", "later");
    }

    private String problemOf(String id) {
        return String.valueOf(cluster.node(id).status().problem());
    }
}
