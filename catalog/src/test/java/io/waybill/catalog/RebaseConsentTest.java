package io.waybill.catalog;

import static io.waybill.catalog.EngineStatement.COMPACTION;
import static io.waybill.catalog.EngineStatement.FLINK_UPSERT;
import static io.waybill.catalog.EngineStatement.SPARK_COPY_ON_WRITE_UPDATE;
import static io.waybill.catalog.EngineStatement.SPARK_INSERT;
import static io.waybill.catalog.EngineStatement.SPARK_INSERT_OVERWRITE;
import static io.waybill.catalog.EngineStatement.SPARK_STREAMS_APPEND;
import static io.waybill.catalog.EngineStatement.TRINO_MERGE_THAT_ONLY_INSERTS;
import static io.waybill.catalog.EngineStatement.TRINO_UPDATE;
import static io.waybill.catalog.TestCatalog.text;
import static io.waybill.tables.commit.rebase.RebaseConsent.ENABLED;
import static io.waybill.tables.commit.rebase.RebaseConsent.NO_MERGES;
import static io.waybill.tables.commit.rebase.RebaseConsent.NO_OVERWRITES;
import static io.waybill.tables.commit.rebase.RebaseConsent.OVER_APPENDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import io.waybill.catalog.EngineStatement.Plan;
import io.waybill.protocol.Checks;
import io.waybill.tables.manifest.Manifest;
import io.waybill.tables.manifest.ManifestListReader;
import io.waybill.tables.manifest.ManifestListWriter;
import io.waybill.tables.state.Profile;
import io.waybill.tables.state.SnapshotInfo;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableUtil;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What each word of a writer or an owner adds to the default rebase, or takes from it, and what a 409 says of them. */
class RebaseConsentTest {
    private static final Pattern SETTING = Pattern.compile("([\\w.-]+)=(true|snapshot|streaming)");

    private final TestCatalog catalog = new TestCatalog();
    private final Table table = catalog.create("t", Map.of());
    private final DataFile first = catalog.newFile(0);

    @BeforeEach
    void addAFile() {
        table.newFastAppend().appendFile(first).commit();
    }

    @ParameterizedTest
    @CsvSource({",, 200", "false,, 409", ", false, 409", "true, false, 409", "false, true, 200"})
    void thePropertyOrTheHeaderKeepsACommitStrict(String enabled, Boolean header, int status) {
        if (enabled != null) {
            set(ENABLED, enabled);
        }
        table.manageSnapshots().createBranch("side").commit();
        Prepared overtaken = prepare(SPARK_STREAMS_APPEND);
        Prepared besideMain = prepare(SPARK_COPY_ON_WRITE_UPDATE, "side");
        catalog.append("t");

        assertThat(send(overtaken, "", header).status()).isEqualTo(status);
        assertThat(send(besideMain, "", header).status()).isEqualTo(status);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPrincipalsOwnNoMergesOverridesTheTables(boolean own) {
        set(NO_OVERWRITES, "true");
        set(NO_MERGES, "" + !own);
        set(NO_MERGES + ".oidc:ana", "" + own);
        Prepared anas = Prepared.append(table, catalog.newFile(0));
        Prepared others = Prepared.append(table, catalog.newFile(0));
        catalog.append("t");

        Reply toAna = send(anas, "oidc:ana", null);
        Reply toOther = send(others, "etl", null);
        assertThat((own ? toAna : toOther).status()).isEqualTo(200);
        assertThat(text(own ? toOther : toAna)).contains("409", NO_MERGES + (own ? ".etl=true" : ".oidc:ana=true"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"2", "3"})
    void overAppendsLandsAnOverwriteAsIfItHadComeFirst(String format) {
        set("format-version", format);
        set(OVER_APPENDS, "true");
        Prepared overwrite = prepare(SPARK_INSERT_OVERWRITE);
        catalog.append("t");
        assertLands(prepare(SPARK_STREAMS_APPEND));

        assertLands(overwrite);
        assertThat(ScannedFiles.tasks(table, "main")).hasSize(3).doesNotContainKey(first.location());
    }

    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.MATCH_ALL, names = ".*ONLY_INSERTS")
    void overAppendsNeverLetsOneMergePassAnother(EngineStatement merge) {
        set(OVER_APPENDS, "true");
        Prepared one = prepare(merge);
        Prepared other = prepare(merge);
        catalog.append("t");
        assertLands(one);
        catalog.append("t");

        assertThat(send(other).status()).isEqualTo(409);
    }

    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.MATCH_ALL, names = ".*ONLY_INSERTS")
    void overAppendsNeverLetsAMergePassOneThatBroughtItsChecks(EngineStatement merge) {
        set(OVER_APPENDS, "true");
        Prepared stock = prepare(merge);
        TestCatalog.metadata(sendWithChecks(prepare(merge)));

        assertThat(send(stock).status()).isEqualTo(409);
    }

    @Test
    void overAppendsNeverLetsAMergePassAnAppendThatAssertedItsHead() {
        set(OVER_APPENDS, "true");
        Prepared merge = prepare(TRINO_MERGE_THAT_ONLY_INSERTS);
        var append = TestCatalog.appendOf(catalog.newFile(0))
                .set("requirements", merge.request().get("requirements"));
        assertThat(catalog.send(Operation.APPEND, "t", append.toString()).status())
                .isEqualTo(200);

        assertThat(send(merge).status()).isEqualTo(409);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void overAppendsNeverMovesEqualityDeletes(boolean summaryCountsThem) {
        set(OVER_APPENDS, "true");
        var request = Prepared.of(
                        table,
                        it -> it.newRowDelta()
                                .addDeletes(catalog.newDeletes(first, true, 2))
                                .commit())
                .request();
        if (!summaryCountsThem) {
            OnOneTable.snapshotIn(request).withObjectProperty("summary").retain("operation");
        }
        catalog.append("t");

        assertThat(catalog.send(Operation.COMMIT_TABLE, "t", request.toString()).status())
                .isEqualTo(409);
    }

    /** PyIceberg gives each try a new snapshot id. The clock stands still, so a commit that waits out the turn never ends. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRetryThatMayPassOnlyAppendsUsesItsWritersTurn(boolean byIsolation) {
        if (byIsolation) {
            List.of("delete", "update", "merge").forEach(it -> set("write." + it + ".isolation-level", "snapshot"));
        } else {
            set(OVER_APPENDS, "true");
        }
        Prepared late = prepare(TRINO_UPDATE);
        assertLands(prepare(FLINK_UPSERT));
        Prepared retry = prepare(TRINO_UPDATE);
        Settings settings = new Settings(List.of(catalog.warehouse), true, 64 << 20, 1000);
        Catalog node = new Catalog(catalog.ledger, catalog.io, settings, new ManualClock(), catalog.owner::handle);
        BiFunction<Operation, Object, Integer> asWriter = (operation, body) -> node.handle(catalog.request(
                        operation, "t", body.toString(), catalog.caller("writer", catalog.newKey(), null)))
                .status();

        assertThat(asWriter.apply(Operation.COMMIT_TABLE, late.request())).isEqualTo(409);
        assertThat(asWriter.apply(Operation.LOAD_TABLE, "")).isEqualTo(200);

        assertThat(CompletableFuture.supplyAsync(() -> asWriter.apply(Operation.COMMIT_TABLE, retry.request())))
                .succeedsWithin(Duration.ofSeconds(30))
                .isEqualTo(200);
    }

    /** The clock stands still, so a commit that waits out the turn never ends. */
    @Test
    void onAStreamingTableAppendsGoOnDuringAnUpdatesTurn() {
        set(Profile.PROPERTY, Profile.STREAMING);
        Prepared late = prepare(TRINO_UPDATE);
        assertLands(prepare(FLINK_UPSERT));
        Prepared insert = prepare(SPARK_INSERT);
        ManualClock clock = new ManualClock();
        Settings settings = new Settings(List.of(catalog.warehouse), true, 64 << 20, 1000);
        catalog.owner = new Catalog(catalog.ledger, catalog.io, settings, clock, _ -> Reply.noContent());
        BiFunction<Operation, Object, Integer> asWriter = (operation, body) -> catalog.owner
                .handle(catalog.request(
                        operation, "t", body.toString(), catalog.caller("writer", catalog.newKey(), null)))
                .status();
        assertThat(asWriter.apply(Operation.COMMIT_TABLE, late.request())).isEqualTo(409);
        var _ = asWriter.apply(Operation.LOAD_TABLE, "");
        Prepared retry = prepare(TRINO_UPDATE);

        assertThat(CompletableFuture.runAsync(() -> {
                    catalog.append("t");
                    assertLands(insert);
                }))
                .succeedsWithin(Duration.ofSeconds(30));

        assertThat(clock.runningTimers()).as("turns under way").isOne();
        assertThat(asWriter.apply(Operation.COMMIT_TABLE, retry.request())).isEqualTo(200);
    }

    @Test
    void anUpsertIsNotRebasedIfItDeletesByPositionInAnOlderFile() {
        set("format-version", "3");
        Prepared late = Prepared.of(
                table,
                it -> it.newRowDelta()
                        .addDeletes(catalog.newDeletes(first, false, 3))
                        .set("flink.job-id", "1")
                        .commit());
        assertLands(prepare(TRINO_UPDATE));

        assertThat(send(late).status()).isEqualTo(409);
    }

    @Test
    void aPositionDeleteFileIsNotRebasedPastAnUpgradeToFormat3() {
        Prepared late = prepare(FLINK_UPSERT);
        set("format-version", "3");
        catalog.append("t");

        assertThat(send(late).status()).isEqualTo(409);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPositionDeleteFileIsNotRenumberedAfterAnUpgradeToFormat3(boolean bringsChecks) {
        Prepared late = prepare(bringsChecks ? TRINO_UPDATE : FLINK_UPSERT);
        set("format-version", "3");

        assertThat((bringsChecks ? sendWithChecks(late) : send(late)).status()).isEqualTo(409);
    }

    @Test
    void anOverwriteThatLeavesManifestsOutLandsBesideAnotherBranch() throws IOException {
        table.manageSnapshots().createBranch("side").commit();
        long base = table.currentSnapshot().snapshotId();
        DataFile only = catalog.newFile(0);
        Prepared overwrite = Prepared.of(
                table, it -> it.newOverwrite().deleteFile(first).addFile(only).commit());
        Snapshot sent = overwrite.snapshot();
        List<Manifest> list = ManifestListReader.read(
                sent.manifestListLocation(),
                catalog.io.newInputFile(sent.manifestListLocation()).newStream().readAllBytes());
        catalog.io.addFile(
                sent.manifestListLocation(),
                ManifestListWriter.write(
                        2,
                        SnapshotInfo.of(sent),
                        list.stream().filter(Manifest::hasLiveFiles).toList()));
        assertLands(prepare(SPARK_STREAMS_APPEND, "side"));

        assertLands(overwrite);
        assertThat(table.currentSnapshot().parentId()).isEqualTo(base);
        assertThat(ScannedFiles.tasks(table, "main")).containsOnlyKeys(only.location());
    }

    @Test
    void aNamespacesIsolationIsShownAndCountsUnlessTheTableHasItsOwn() {
        catalog.send(Operation.UPDATE_NAMESPACE, "", """
                {"updates": {"write.delete.isolation-level": "snapshot", "write.update.isolation-level": "snapshot",
                             "write.merge.isolation-level": "snapshot"}}""");
        assertThat(catalog.load("t").properties()).containsEntry("write.merge.isolation-level", "snapshot");
        Prepared late = prepare(TRINO_UPDATE);
        catalog.append("t");
        assertLands(late);

        set("write.merge.isolation-level", "serializable");
        assertThat(catalog.load("t").properties()).containsEntry("write.merge.isolation-level", "serializable");
        late = prepare(TRINO_UPDATE);
        catalog.append("t");
        assertThat(send(late).status()).isEqualTo(409);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SPARK_INSERT                      | SPARK_INSERT | ''            | 200
            TRINO_MERGE_THAT_ONLY_INSERTS     | FLINK_APPEND | ''            | 200
            TRINO_UPDATE                      | SPARK_INSERT | ''            | 200
            SPARK_INSERT                      | COMPACTION   | ''            | 200
            TRINO_UPDATE                      | COMPACTION   | ''            | 409
            SPARK_INSERT                      | TRINO_UPDATE | ''            | 409
            SPARK_INSERT                      | FLINK_UPSERT | no-merges     | 200
            TRINO_UPDATE                      | FLINK_UPSERT | no-merges     | 409
            INSERT_BY_A_PROGRAM_IN_SPARKS_JVM | SPARK_INSERT | ''            | 409
            INSERT_BY_A_PROGRAM_IN_SPARKS_JVM | SPARK_INSERT | no-overwrites | 409
            """)
    void theProfileGivesOnlyWhatItsIsolationDoes(
            EngineStatement late, EngineStatement winner, String word, int status) {
        set(Profile.PROPERTY, Profile.STREAMING);
        if (!word.isEmpty()) {
            set("waybill.rebase." + word, "true");
        }
        Prepared overtaken = prepare(late);
        assertLands(prepare(winner));

        assertThat(send(overtaken).status()).isEqualTo(status);
    }

    @Test
    void aCompactionDoesNotHideTheDeleteBeforeIt() {
        set(Profile.PROPERTY, Profile.STREAMING);
        Prepared late = prepare(TRINO_MERGE_THAT_ONLY_INSERTS);
        assertLands(prepare(FLINK_UPSERT));
        assertLands(prepare(COMPACTION));
        catalog.append("t");

        assertThat(send(late).status()).isEqualTo(409);
    }

    @Test
    void oneSerializableLevelKeepsAStreamingTableStrictAndTheConflictDoesNotNameTheProfile() {
        set(Profile.PROPERTY, Profile.STREAMING);
        set("write.merge.isolation-level", "serializable");
        Prepared late = prepare(SPARK_INSERT);
        catalog.append("t");

        assertThat(text(send(late)))
                .contains("409", "write.merge.isolation-level=snapshot")
                .doesNotContain(Profile.PROPERTY);
    }

    @Test
    void snapshotIsolationCountsOnlyIfAllThreeLevelsHaveIt() {
        set("write.update.isolation-level", "snapshot");
        set("write.merge.isolation-level", "snapshot");
        Prepared late = prepare(TRINO_UPDATE);
        catalog.append("t");

        assertThat(send(late).status()).isEqualTo(409);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            true  | TRINO_MERGE_THAT_ONLY_INSERTS | FLINK_UPSERT                  | no-merges
            true  | TRINO_MERGE_THAT_ONLY_INSERTS | SPARK_STREAMS_APPEND          | no-merges profile delete update merge over-appends
            true  | TRINO_UPDATE                  | TRINO_MERGE_THAT_ONLY_INSERTS | profile delete update merge
            true  | TRINO_UPDATE                  | SPARK_STREAMS_APPEND          | profile delete update merge over-appends
            true  | TRINO_UPDATE                  | FLINK_UPSERT                  | ''
            true  | SPARK_INSERT_OVERWRITE        | FLINK_APPEND                  | over-appends
            true  | SPARK_INSERT_OVERWRITE        | SPARK_MERGE_THAT_ONLY_INSERTS | ''
            false | SPARK_STREAMS_APPEND          | TRINO_UPDATE                  | enabled
            true  | SPARK_INSERT                  | SPARK_INSERT                  | no-merges profile delete update merge
            true  | INSERT_BY_A_PROGRAM_IN_SPARKS_JVM | TRINO_UPDATE              | no-merges no-overwrites
            false | TRINO_MERGE_THAT_ONLY_INSERTS | TRINO_UPDATE                  | enabled no-merges
            false | SPARK_INSERT_OVERWRITE        | TRINO_UPDATE                  | ''
            """)
    void aConflictNamesTheSettingsThatWouldHaveLandedTheCommit(
            String enabled, EngineStatement loser, EngineStatement winner, String expected) {
        set(ENABLED, enabled);
        Prepared late = prepare(loser);
        assertLands(prepare(winner));

        Reply refusal = send(late);
        List<MatchResult> advice = SETTING.matcher(text(refusal)).results().toList();
        assertThat(refusal.status()).isEqualTo(409);
        assertThat(advice)
                .map(it -> it.group(1).replaceAll("waybill.(rebase.)?|^write.|.isolation-level", ""))
                .isEqualTo(Splitter.on(' ').omitEmptyStrings().splitToList(expected));
        advice.forEach(it -> set(it.group(1), it.group(2)));
        assertThat(send(late).status()).isEqualTo(advice.isEmpty() ? 409 : 200);
    }

    @Test
    void aConflictWithARollbackNamesNoSetting() {
        long kept = table.currentSnapshot().snapshotId();
        assertLands(prepare(SPARK_STREAMS_APPEND));
        Prepared late = prepare(TRINO_MERGE_THAT_ONLY_INSERTS);
        table.manageSnapshots().rollbackTo(kept).commit();

        assertThat(text(send(late))).contains("has changed").doesNotContainPattern(SETTING);
    }

    private void set(String property, String value) {
        table.updateProperties().set(property, value).commit();
    }

    private Prepared prepare(EngineStatement statement) {
        return prepare(statement, "main");
    }

    private Prepared prepare(EngineStatement statement, String branch) {
        Plan plan = Plan.of(catalog, TableUtil.formatVersion(table), branch, first, List.of());
        return Prepared.of(table, it -> statement.on(it, plan).commit());
    }

    private void assertLands(Prepared commit) {
        TestCatalog.metadata(send(commit));
        table.refresh();
    }

    private Reply sendWithChecks(Prepared commit) {
        var checks = TestCatalog.json("{\"kind\": \"row-delta\", \"validate\": [\"no-conflicting-data\"]}");
        return catalog.send(
                Operation.COMMIT_TABLE,
                "t",
                commit.request().set(Checks.FIELD, checks).toString());
    }

    private Reply send(Prepared commit) {
        return send(commit, "", null);
    }

    private Reply send(Prepared commit, String principal, Boolean header) {
        Caller caller =
                catalog.caller(catalog.newKey(), catalog.newKey(), header).as(Principal.named(principal));
        return catalog.owner.handle(
                catalog.request(Operation.COMMIT_TABLE, "t", commit.request().toString(), caller));
    }
}
