package io.waybill.catalog;

import static io.waybill.catalog.TestCatalog.text;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Splitter;
import io.waybill.catalog.upkeep.Chore;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.apache.iceberg.Transaction;
import org.apache.iceberg.util.JsonUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Only an admin may loosen what protects a table's files or history, by whatever route. */
class ProtectionTest {
    private static final String MANAGED = "waybill.managed=true";
    private static final Clearance WRITER = new Clearance(
            List.of(),
            true,
            null,
            true,
            null,
            Map.of(
                    List.of("db", "t"), Clearance.Proviso.KEEPS_PROTECTION,
                    List.of("db", "new"), Clearance.Proviso.KEEPS_PROTECTION,
                    List.of("other", "t"), Clearance.Proviso.KEEPS_PROTECTION));

    private final TestCatalog catalog = new TestCatalog();

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            waybill.managed=true                                        | waybill.managed=false
            waybill.managed=true                                        | gc.enabled=false
            waybill.managed=true                                        | history.expire.max-snapshot-age-ms=1000
            waybill.managed=true history.expire.min-snapshots-to-keep=9 | history.expire.min-snapshots-to-keep=8
            waybill.managed=true                                        | history.expire.max-ref-age-ms=1000
            waybill.managed=true                                        | waybill.managed.grace-ms=0
            waybill.managed=true                                        | waybill.managed.orphan-age-ms=86400000
            waybill.managed=true                                        | waybill.managed.beside-unreadable.enabled=true
            waybill.managed=true waybill.expire.enabled=false           | waybill.expire.enabled=true
            waybill.managed=true waybill.expire.enabled=false           | history.expire.max-snapshot-age-ms=1000
            waybill.expire.enabled=true                                 | waybill.expire.enabled=false
            a=b                                                         | waybill.profile=streaming
            waybill.profile=streaming                                   | waybill.profile=none waybill.managed=true
            waybill.profile=streaming                                   | waybill.managed=false
            waybill.profile=streaming                                   | history.expire.max-snapshot-age-ms=1000
            waybill.locked-properties=waybill.rebase.enabled            | waybill.rebase.enabled=true
            waybill.locked-properties=a,waybill.rebase.*                | waybill.locked-properties=b waybill.rebase.enabled=true
            waybill.locked-properties=write.* write.merge.isolation-level=serializable | write.merge.isolation-level=snapshot
            gc.enabled=false                                            | gc.enabled=true
            gc.enabled=false                                            | gc.enabled=yes waybill.expire.enabled=true
            """)
    void aWriterCannotCoverANamespacesSettingByAnyRoute(String inherited, String looser) {
        setOnNamespace(inherited);
        catalog.create("t", Map.of());
        Map<String, String> before = catalog.load("t").properties();
        ObjectNode commit = setting(looser);

        assertForbidden(asWriter(Operation.COMMIT_TABLE, commit.toString()));
        assertForbidden(asWriter(Operation.COMMIT_TRANSACTION, inTransaction(commit)));
        assertForbidden(asWriter(Operation.CREATE_TABLE, creating(looser).toString()));
        assertForbidden(asWriter(
                Operation.CREATE_TABLE,
                creating(looser).put("stage-create", true).toString()));

        assertThat(catalog.load("t").properties()).isEqualTo(before);
        assertThat(catalog.send(Operation.COMMIT_TABLE, "t", commit.toString()).status())
                .isEqualTo(200);
    }

    @ParameterizedTest
    @ValueSource(strings = {"waybill.managed", "history.expire.max-snapshot-age-ms"})
    void norRemoveTheTablesOwn(String property) {
        Table table = catalog.create("t", parse(MANAGED + " history.expire.max-snapshot-age-ms=9000000000"));

        assertForbidden(commitAsWriter(
                table, it -> it.updateProperties().remove(property).commit()));
    }

    @Test
    void norPassOffAChangeAsAShownProperty() {
        catalog.create("t", Map.of());
        setOnNamespace("gc.enabled=false");

        assertForbidden(asWriter(
                Operation.COMMIT_TABLE,
                setting("gc.enabled=false waybill.history.partial=true waybill.history.own-gc=true")
                        .toString()));
    }

    @Test
    void norGiveMainAShorterRetentionOfItsOwn() {
        Table table = catalog.create("t", parse(MANAGED));
        table.newAppend().commit();

        assertForbidden(commitAsWriter(
                table, it -> it.manageSnapshots().setMaxSnapshotAgeMs("main", 1).commit()));
    }

    /** It would expire main's history as soon as main was rolled back. */
    @Test
    void norAnyOtherBranch() {
        Table table = catalog.create("t", parse(MANAGED));
        table.newAppend().commit();

        assertForbidden(commitAsWriter(table, it -> branchWithAge(it, 1)));
        assertThat(commitAsWriter(table, it -> branchWithAge(it, Long.MAX_VALUE))
                        .status())
                .isEqualTo(200);
    }

    @Test
    void norMoveABranchThatHasOneOntoMainsHistory() {
        Table table = catalog.create("t", parse(MANAGED));
        table.newAppend().commit();
        Transaction byAdmin = table.newTransaction();
        branchWithAge(byAdmin, 1);
        byAdmin.commitTransaction();
        catalog.append("t");
        table.refresh();

        assertForbidden(commitAsWriter(
                table, it -> it.manageSnapshots().replaceBranch("side", "main").commit()));
        assertThat(commitAsWriter(table, it -> it.newAppend().toBranch("side").commit())
                        .status())
                .isEqualTo(200);
    }

    private static void branchWithAge(Transaction transaction, long millis) {
        transaction
                .manageSnapshots()
                .createBranch("side")
                .setMaxSnapshotAgeMs("side", millis)
                .commit();
    }

    @ParameterizedTest
    @ValueSource(strings = {MANAGED, "waybill.expire.enabled=true", "gc.enabled=false"})
    void norExpireASnapshotThatTheRetentionKeeps(String inherited) {
        setOnNamespace(inherited);
        catalog.create("t", Map.of());
        long first = catalog.append("t");
        catalog.append("t");

        assertForbidden(asWriter(Operation.COMMIT_TABLE, expiring(first).toString()));
        assertForbidden(asWriter(Operation.COMMIT_TRANSACTION, inTransaction(expiring(first))));

        assertThat(catalog.load("t").snapshot(first)).isNotNull();
        assertThat(catalog.send(Operation.COMMIT_TABLE, "t", expiring(first).toString())
                        .status())
                .isEqualTo(200);
    }

    @Test
    void norOneThatItHasRolledBack() {
        Table table = catalog.create("t", parse(MANAGED));
        long first = catalog.append("t");
        long second = catalog.append("t");
        table.refresh();
        Reply rollback = commitAsWriter(
                table, it -> it.manageSnapshots().rollbackTo(first).commit());

        assertThat(rollback.status()).isEqualTo(200);
        assertForbidden(asWriter(Operation.COMMIT_TABLE, expiring(second).toString()));
    }

    @Test
    void aWriterMayExpireWhatTheRetentionLetsGo() {
        catalog.create("t", parse(MANAGED + " history.expire.min-snapshots-to-keep=2"));
        long first = catalog.append("t");
        long second = catalog.append("t");
        catalog.append("t");
        catalog.advance(Duration.ofDays(6));

        assertForbidden(asWriter(Operation.COMMIT_TABLE, expiring(second).toString()));
        assertThat(asWriter(Operation.COMMIT_TABLE, expiring(first).toString()).status())
                .isEqualTo(200);
        assertThat(catalog.load("t").snapshot(first)).isNull();
    }

    /** The ledger's time trails every clock, and the writer's may be ahead besides. */
    @Test
    void alsoByAClockThatIsALittleAhead() {
        catalog.create("t", parse(MANAGED));
        long first = catalog.append("t");
        catalog.append("t");

        catalog.advance(Duration.ofDays(5).minusHours(1));
        assertForbidden(asWriter(Operation.COMMIT_TABLE, expiring(first).toString()));
        catalog.advance(Duration.ofHours(1).minusSeconds(50));
        assertThat(asWriter(Operation.COMMIT_TABLE, expiring(first).toString()).status())
                .isEqualTo(200);
    }

    /** As Iceberg's expiry does with a branch that is past its {@code max-ref-age-ms}. */
    @ParameterizedTest
    @CsvSource({"side, 200", "main, 403"})
    void andWhatOnlyABranchKeptThatGoesInTheSameCommit(String removed, int status) {
        Table table = catalog.create("t", parse(MANAGED + " history.expire.min-snapshots-to-keep=2"));
        long first = catalog.append("t");
        catalog.append("t");
        table.refresh();
        table.manageSnapshots().createBranch("side").commit();
        long third = catalog.append("t");
        catalog.append("t");
        catalog.advance(Duration.ofDays(6));
        ObjectNode commit = expiring(removed.equals("main") ? third : first);
        assertForbidden(asWriter(Operation.COMMIT_TABLE, commit.toString()));

        commit.withArray("updates")
                .insertObject(0)
                .put("action", "remove-snapshot-ref")
                .put("ref-name", removed);

        assertThat(asWriter(Operation.COMMIT_TABLE, commit.toString()).status()).isEqualTo(status);
    }

    @Test
    void aWriterCannotLeaveMainsHistoryToABranchWithAShorterRetention() {
        Table table = catalog.create("t", parse(MANAGED));
        long first = catalog.append("t");
        long fork = catalog.append("t");
        table.refresh();
        Transaction byAdmin = table.newTransaction();
        branchWithAge(byAdmin, 1);
        byAdmin.commitTransaction();
        table.refresh();

        assertThat(commitAsWriter(table, it -> it.newAppend().commit()).status())
                .isEqualTo(200);
        table.refresh();
        assertForbidden(commitAsWriter(
                table, it -> it.manageSnapshots().rollbackTo(first).commit()));
        assertForbidden(asWriter(Operation.COMMIT_TABLE, """
                {"requirements": [], "updates": [{"action": "remove-snapshot-ref", "ref-name": "main"}]}"""));
        assertThat(commitAsWriter(
                                table,
                                it -> it.manageSnapshots().rollbackTo(fork).commit())
                        .status())
                .isEqualTo(200);

        catalog.advance(Duration.ofDays(6));
        table.refresh();
        assertThat(commitAsWriter(
                                table,
                                it -> it.manageSnapshots().rollbackTo(first).commit())
                        .status())
                .isEqualTo(200);
    }

    @Test
    void norEscapeTheCountByARollback() {
        Table table = catalog.create("t", parse(MANAGED + " history.expire.min-snapshots-to-keep=10"));
        long first = catalog.append("t");
        long second = catalog.append("t");
        catalog.advance(Duration.ofDays(6));
        table.refresh();

        commitAsWriter(table, it -> it.manageSnapshots().rollbackTo(first).commit());
        asWriter(Operation.COMMIT_TABLE, expiring(second).toString());

        assertThat(catalog.load("t").snapshot(second)).isNotNull();
    }

    @Test
    void norExpireTheHeadOfAQuietTableAsSoonAsItIsReplaced() {
        Table table = catalog.create("t", parse(MANAGED));
        long head = catalog.append("t");
        catalog.advance(Duration.ofDays(6));
        table.refresh();

        commitAsWriter(table, it -> it.newAppend().commit());

        assertForbidden(asWriter(Operation.COMMIT_TABLE, expiring(head).toString()));
    }

    @Test
    @ExpectedToFail("One snapshot that must stay refuses a whole expiry")
    void aJobThatRestedOverAWeekendStillExpiresWhatIsOld() {
        Table table = catalog.create("t", parse(MANAGED));
        long thursday = catalog.append("t");
        catalog.advance(Duration.ofDays(1));
        long friday = catalog.append("t");
        catalog.advance(Duration.ofDays(3));
        table.refresh();
        commitAsWriter(table, it -> it.newAppend().commit());
        catalog.advance(Duration.ofHours(49));
        ObjectNode expiry = expiring(thursday);
        expiry.withArray("/updates/0/snapshot-ids").add(friday);

        assertThat(asWriter(Operation.COMMIT_TABLE, expiry.toString()).status()).isEqualTo(200);
    }

    @Test
    void norInTheCommitThatTakesMainOffIt() {
        catalog.create("t", parse(MANAGED));
        ObjectNode commit = expiring(catalog.append("t"));
        catalog.advance(Duration.ofDays(6));
        commit.withArray("updates")
                .insertObject(0)
                .put("action", "remove-snapshot-ref")
                .put("ref-name", "main");

        assertForbidden(asWriter(Operation.COMMIT_TABLE, commit.toString()));
    }

    @ParameterizedTest
    @CsvSource({"1, 3, 4", "3, 0, 3"})
    void theCatalogKeepsWhatAWriterHasTakenMainOffForHalfTheAge(int count, int target, int firstKept) {
        setOnNamespace(MANAGED + " history.expire.min-snapshots-to-keep=" + count);
        catalog.create("t", Map.of());
        List<Long> all = Stream.generate(() -> catalog.append("t")).limit(6).toList();
        catalog.advance(Duration.ofDays(6));

        for (int step : List.of(4, target)) {
            String rollback = """
                    {"requirements": [], "updates": [
                     {"action": "set-snapshot-ref", "ref-name": "main", "type": "branch", "snapshot-id": %d}]}""".formatted(all.get(step));
            assertThat(asWriter(Operation.COMMIT_TABLE, rollback).status()).isEqualTo(200);
        }

        assertThat(retainedAfter(Duration.ofHours(59))).containsAll(all.subList(firstKept, 6));
        assertThat(retainedAfter(Duration.ofHours(2))).containsExactly(all.get(target));
    }

    @ParameterizedTest
    @ValueSource(strings = {"an admin replaced it", "an admin shortens the age", "a writer waits"})
    void aQuietTablesHeadGoesIf(String way) {
        Table table = catalog.create("t", parse(MANAGED));
        long head = catalog.append("t");
        catalog.advance(Duration.ofDays(6));
        table.refresh();
        if (way.equals("an admin replaced it")) {
            catalog.append("t");
        } else {
            commitAsWriter(table, it -> it.newAppend().commit());
        }

        if (way.equals("an admin shortens the age")) {
            catalog.send(
                    Operation.COMMIT_TABLE,
                    "t",
                    setting("history.expire.max-snapshot-age-ms=1000").toString());
        } else if (way.equals("a writer waits")) {
            catalog.advance(Duration.ofHours(60));
            assertThat(asWriter(Operation.COMMIT_TABLE, expiring(head).toString())
                            .status())
                    .isEqualTo(200);
        }

        assertThat(retainedAfter(Duration.ofMinutes(1))).hasSize(1).doesNotContain(head);
    }

    private List<Long> retainedAfter(Duration time) {
        catalog.advance(time);
        for (Chore chore : Chore.values()) {
            catalog.owner.sweep(chore, _ -> true);
        }
        return catalog.load("t").snapshots().stream().map(Snapshot::snapshotId).toList();
    }

    @Test
    void aWriterMayExpireAnythingWhereNothingIsProtected() {
        catalog.create("t", Map.of());
        long first = catalog.append("t");
        catalog.append("t");

        assertThat(asWriter(Operation.COMMIT_TABLE, expiring(first).toString()).status())
                .isEqualTo(200);
    }

    private static ObjectNode expiring(long snapshotId) {
        return (ObjectNode) TestCatalog.json("""
                {"requirements": [], "updates": [{"action": "remove-snapshots", "snapshot-ids": [%d]}]}""".formatted(snapshotId));
    }

    @Test
    void norMoveATableOutOfItsProtection() {
        setOnNamespace(MANAGED);
        catalog.create("t", Map.of());
        catalog.send(Operation.CREATE_NAMESPACE, "", "{\"namespace\": [\"other\"]}");
        String rename = """
                {"source": {"namespace": ["db"], "name": "t"}, "destination": {"namespace": ["other"], "name": "t"}}""";

        assertForbidden(asWriter(Operation.RENAME_TABLE, rename));

        assertThat(asWriter(Operation.COMMIT_TABLE, setting(MANAGED).toString()).status())
                .isEqualTo(200);
        assertThat(asWriter(Operation.RENAME_TABLE, rename).status()).isEqualTo(204);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            a=b                         | history.expire.max-snapshot-age-ms=1000 gc.enabled=true
            a=b                         | waybill.managed=true history.expire.max-snapshot-age-ms=1000
            waybill.managed=true        | history.expire.max-snapshot-age-ms=9000000000 waybill.managed.grace-ms=7200000
            waybill.managed=true        | waybill.expire.enabled=false
            waybill.managed=true        | waybill.history.window=10 write.delete.mode=merge-on-read
            waybill.expire.enabled=true | waybill.managed=true
            waybill.expire.enabled=true | gc.enabled=false
            """)
    void aWriterMayTightenAndMayDoAsItLikesWhereNothingIsProtected(String inherited, String change) {
        setOnNamespace(inherited);
        catalog.create("t", Map.of());

        Reply changed = asWriter(Operation.COMMIT_TABLE, setting(change).toString());
        Reply created = asWriter(Operation.CREATE_TABLE, creating(change).toString());

        assertThat(changed.status()).as(text(changed)).isEqualTo(200);
        assertThat(created.status()).as(text(created)).isEqualTo(200);
    }

    @ParameterizedTest
    @ValueSource(strings = {MANAGED, "waybill.profile=streaming"})
    void aWriterMayWriteBackWhatItWasShown(String inherited) {
        setOnNamespace(inherited);
        Table table = catalog.create("t", Map.of());

        Reply reply =
                asWriter(Operation.COMMIT_TABLE, setting(table.properties()).toString());
        ObjectNode like = creating("a=b").put("stage-create", true).putPOJO("properties", table.properties());
        Reply staged = asWriter(Operation.CREATE_TABLE, like.toString());

        assertThat(reply.status()).as(text(reply)).isEqualTo(200);
        assertThat(staged.status()).as(text(staged)).isEqualTo(200);
    }

    private Reply commitAsWriter(Table table, Consumer<Transaction> steps) {
        Transaction transaction = table.newTransaction();
        steps.accept(transaction);
        return asWriter(Operation.COMMIT_TABLE, TestOperations.requestFor("t", transaction));
    }

    private Reply asWriter(Operation operation, String body) {
        Caller writer = catalog.caller(catalog.newKey(), catalog.newKey(), null).with(WRITER);
        return catalog.owner.handle(
                catalog.request(operation, operation == Operation.COMMIT_TABLE ? "t" : "", body, writer));
    }

    @Test
    void aLockKeepsATablesOwnPropertiesAsItWasCreatedWithThem() {
        setOnNamespace("waybill.locked-properties=write.*");
        assertThat(asWriter(
                                Operation.CREATE_TABLE,
                                creating("write.format.default=orc").toString())
                        .status())
                .isEqualTo(200);
        catalog.create("t", Map.of("write.format.default", "orc", "waybill.locked-properties", "owner"));

        for (String change : List.of(
                "write.format.default=avro", "write.upsert.enabled=true", "owner=me", "waybill.locked-properties=a")) {
            assertForbidden(asWriter(Operation.COMMIT_TABLE, setting(change).toString()));
        }
        assertForbidden(
                asWriter(
                        Operation.COMMIT_TABLE,
                        "{\"requirements\": [], \"updates\": [{\"action\": \"remove-properties\", \"removals\": [\"write.format.default\"]}]}"));
        assertThat(asWriter(
                                Operation.COMMIT_TABLE,
                                setting("write.format.default=orc comment=free").toString())
                        .status())
                .isEqualTo(200);
        assertThat(catalog.send(
                                Operation.COMMIT_TABLE,
                                "t",
                                setting("write.format.default=avro").toString())
                        .status())
                .isEqualTo(200);
    }

    @Test
    void aWriterCannotMoveATableAwayFromALock() {
        setOnNamespace("waybill.locked-properties=owner");
        catalog.send(Operation.CREATE_NAMESPACE, "", "{\"namespace\": [\"other\"]}");
        catalog.create("t", Map.of());

        assertForbidden(asWriter(Operation.RENAME_TABLE, """
                {"source": {"namespace": ["db"], "name": "t"}, "destination": {"namespace": ["other"], "name": "t"}}"""));
    }

    private static void assertForbidden(Reply reply) {
        assertThat(reply.status()).as(text(reply)).isEqualTo(403);
        assertThat(text(reply)).contains("needs the grant 'admin'");
    }

    private void setOnNamespace(String properties) {
        String body = JsonUtil.mapper()
                .valueToTree(Map.of("updates", parse(properties)))
                .toString();
        assertThat(catalog.send(Operation.UPDATE_NAMESPACE, "", body).status()).isEqualTo(200);
    }

    private static ObjectNode setting(String properties) {
        return setting(parse(properties));
    }

    private static ObjectNode setting(Map<String, String> properties) {
        return JsonUtil.mapper()
                .valueToTree(Map.of(
                        "requirements", List.of(),
                        "updates", List.of(Map.of("action", "set-properties", "updates", properties))));
    }

    private static String inTransaction(ObjectNode commit) {
        ObjectNode change = commit.deepCopy().putPOJO("identifier", Map.of("namespace", List.of("db"), "name", "t"));
        return "{\"table-changes\": [" + change + "]}";
    }

    private static ObjectNode creating(String properties) {
        return JsonUtil.mapper()
                .valueToTree(Map.of(
                        "name", "new",
                        "schema", TestCatalog.json(SchemaParser.toJson(TestCatalog.SCHEMA)),
                        "properties", parse(properties)));
    }

    private static Map<String, String> parse(String properties) {
        return Splitter.on(' ').withKeyValueSeparator('=').split(properties);
    }
}
