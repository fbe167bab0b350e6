package io.waybill.catalog;

import static io.waybill.catalog.Lake.file;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.util.JsonUtil;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A cherry-pick is refused if its branch may have the run, though no record shows where. */
class PickedRunsTest extends OnOneTable {
    private static final String MAIN = "main";
    private static final String AUDIT = "audit";

    private String principal = "";
    private long base;

    @BeforeEach
    void fork() {
        base = append();
        table.manageSnapshots().createBranch(AUDIT).commit();
    }

    @ParameterizedTest
    @CsvSource({"'',''", "ana,ana", "ana,bo"})
    void aRunThatExpiredOnTheBranchBeforeARegisterIsNotPicked(String writer, String picker) {
        principal = writer;
        long audited = lands(1, AUDIT);
        long first = lands(1, MAIN);
        lands(2, MAIN);
        expire(base, first);
        registerAgain();

        principal = picker;
        isRefused(audited);
    }

    @Test
    void aRunWhoseRecordHasLapsedIsNotMadeAgainForAPick() {
        long first = lands(1, MAIN);
        lands(2, MAIN);
        expire(first);
        catalog.advance(Duration.ofHours(30));

        assertCannotTell(send(run(1, AUDIT)));
    }

    @Test
    void aRunWhoseFirstPickWasCompactedAndExpiredBeforeARegisterIsNotPicked() {
        long audited = lands(1, AUDIT);
        long other = append();
        isPicked(audited);
        long pick = table.currentSnapshot().snapshotId();
        table.newRewrite()
                .validateFromSnapshot(pick)
                .deleteFile(table.currentSnapshot()
                        .addedDataFiles(table.io())
                        .iterator()
                        .next())
                .addFile(file(table))
                .commit();
        long compaction = table.currentSnapshot().snapshotId();
        lands(2, MAIN);
        expire(base, other, pick, compaction);
        registerAgain();

        isRefused(audited);
    }

    @ParameterizedTest
    @CsvSource({"ana,1", "bo,1", "bo,2"})
    void aRegisteredRunThatItsPrincipalHasMadeAgainIsNotPicked(String picker, int registers) {
        principal = "ana";
        long audited = lands(1, AUDIT);
        for (int i = 0; i < registers; i++) {
            registerAgain();
        }
        lands(1, MAIN);

        principal = picker;
        isRefused(audited);
    }

    @ParameterizedTest
    @ValueSource(strings = {"ana", "bo"})
    void aSecuredClusterPicksNoRunWithoutAnOwner(String picker) {
        long audited = lands(1, AUDIT);
        principal = "ana";
        lands(1, MAIN);

        principal = picker;
        assertCannotTell(pick(audited));
    }

    @ParameterizedTest
    @CsvSource({"'','',0", "ana,bo,0", "'','',1", "ana,ana,1", "ana,bo,1", "ana,bo,2"})
    void aRunThatTheBranchLacksIsPickedAfterAHigherOne(String writer, String picker, int registers) {
        principal = writer;
        long first = lands(1, MAIN);
        lands(2, MAIN);
        long audited = lands(3, AUDIT);
        lands(4, MAIN);
        expire(first);
        catalog.advance(Duration.ofHours(30));
        for (int i = 0; i < registers; i++) {
            registerAgain();
        }
        principal = writer;
        lands(5, MAIN);

        principal = picker;
        isPicked(audited);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anotherPrincipalsRunOfTheSameNameDoesNotStopIt(boolean registered) {
        principal = "ana";
        long audited = lands(1, AUDIT);
        if (registered) {
            registerAgain();
        }
        principal = "bo";
        lands(1, MAIN);

        isPicked(audited);
    }

    @Test
    void aRunThatWaitedOnAuditThroughAnExpiryAndARegisterNeedsANewNumber() {
        long first = lands(1, MAIN);
        table.manageSnapshots().replaceBranch(AUDIT, first).commit();
        long audited = lands(2, AUDIT);
        long other = append();
        append();
        expire(base, first, other);
        registerAgain();

        assertCannotTell(pick(audited));
        isPicked(lands(3, AUDIT));
    }

    @Test
    void aLatePickOfASourceThatIsForgottenIsRefused() {
        long audited = lands(1, AUDIT);
        lands(1, MAIN);
        Prepared late = prepare(t -> t.manageSnapshots().cherrypick(audited).commit());
        table.manageSnapshots().removeBranch(AUDIT).commit();
        expire(audited);
        catalog.advance(Duration.ofHours(30));

        assertCannotTell(send(late));
    }

    private void isPicked(long source) {
        Reply reply = pick(source);
        assertThat(reply.status()).as(TestCatalog.text(reply)).isEqualTo(200);
        assertThat(table.currentSnapshot().summary()).containsEntry("source-snapshot-id", "" + source);
    }

    private void isRefused(long source) {
        assertThat(pick(source).status()).isEqualTo(422);
    }

    private Reply pick(long source) {
        return send(prepare(t -> t.manageSnapshots().cherrypick(source).commit()));
    }

    private long append() {
        return land(Prepared.append(table, file(table))).snapshot().snapshotId();
    }

    private Prepared run(int number, String branch) {
        return prepare(t -> {
            AppendFiles append = t.newFastAppend().appendFile(file(table)).toBranch(branch);
            append.set("waybill.writer", "nightly").set("waybill.writer-sequence", "" + number);
            append.commit();
        });
    }

    private long lands(int number, String branch) {
        Prepared run = run(number, branch);
        TestCatalog.metadata(send(run));
        long id = run.snapshot().snapshotId();
        assertThat(table.snapshot(branch).snapshotId()).isEqualTo(id);
        return id;
    }

    /** Leaves out the table's logs, since the catalog may be a day ahead of the clock that Iceberg's library reads. */
    private Prepared prepare(Consumer<Table> change) {
        table.refresh();
        TableMetadata loaded = catalog.load(NAME.name());
        ObjectNode json = JsonUtil.parse(TableMetadataParser.toJson(loaded), ObjectNode.class::cast);
        json.put("last-updated-ms", 0).remove(List.of("snapshot-log", "metadata-log"));
        return new Prepared(TableMetadataParser.fromJson(loaded.metadataFileLocation(), json), table.io()).then(change);
    }

    private Reply send(Prepared commit) {
        Caller caller = new Caller(principal, principal, catalog.newKey(), UUID.fromString(catalog.newKey()), null);
        Reply reply = catalog.owner.handle(catalog.request(
                Operation.COMMIT_TABLE, NAME.name(), commit.request().toString(), caller));
        table.refresh();
        return reply;
    }

    private void expire(long... snapshotIds) {
        var expiry = table.expireSnapshots().cleanExpiredFiles(false);
        for (long id : snapshotIds) {
            expiry.expireSnapshotId(id);
        }
        expiry.commit();
    }
}
