package io.waybill.catalog;

import static io.waybill.catalog.EngineStatement.FLINK_UPSERT;
import static io.waybill.catalog.EngineStatement.SPARK_COPY_ON_WRITE_MERGE;
import static io.waybill.catalog.EngineStatement.SPARK_STREAMS_APPEND;
import static io.waybill.catalog.EngineStatement.TRINO_MERGE_THAT_ONLY_INSERTS;
import static io.waybill.catalog.EngineStatement.TRINO_UPDATE;
import static io.waybill.catalog.TestCatalog.text;
import static io.waybill.tables.commit.rebase.RebaseConsent.NO_MERGES;
import static org.assertj.core.api.Assertions.assertThat;

import io.waybill.catalog.EngineStatement.Plan;
import io.waybill.catalog.health.HealthScan;
import io.waybill.protocol.Finding;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.Namespace;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A MERGE disproves its table's {@code no-merges}, which then counts for nothing until the owner sets it again. */
class SeenMergesTest {
    private final TestCatalog catalog = new TestCatalog();
    private final Table table = catalog.create("t", Map.of());
    private final DataFile first = catalog.newFile(0);

    @BeforeEach
    void declareForTheNamespace() {
        table.newFastAppend().appendFile(first).commit();
        catalog.send(Operation.UPDATE_NAMESPACE, "", "{\"updates\": {\"%s\": \"true\"}}".formatted(NO_MERGES));
    }

    /** Trino's statement adds ten rows and deletes one, which no UPDATE does. */
    @ParameterizedTest
    @EnumSource(names = {"SPARK_MERGE_THAT_ONLY_INSERTS", "SPARK_COPY_ON_WRITE_MERGE", "TRINO_UPDATE"})
    void appendsThatMayBeMergesAreStrictUntilTheOwnerConsentsAgain(EngineStatement merge) {
        Prepared overtaken = prepare(TRINO_MERGE_THAT_ONLY_INSERTS);
        land(prepare(merge), "", null);
        catalog.failOver();

        assertThat(text(send(overtaken, "", null))).contains("409", NO_MERGES + "=true");
        assertThat(passesAnAppend(SPARK_STREAMS_APPEND, "")).isTrue();
        assertThat(findings()).containsExactly("merge-seen");

        table.updateProperties().set(NO_MERGES, "true").commit();
        assertThat(send(overtaken, "", null).status()).isEqualTo(200);
        assertThat(findings()).isEmpty();
    }

    @Test
    void onlyTheWordThatWasBrokenIsWithdrawn() {
        table.updateProperties().set(NO_MERGES + ".ana", "true").commit();

        land(prepare(SPARK_COPY_ON_WRITE_MERGE), "ana", null);

        assertThat(passesAnAppend(TRINO_MERGE_THAT_ONLY_INSERTS, "ana")).isFalse();
        assertThat(passesAnAppend(TRINO_MERGE_THAT_ONLY_INSERTS, "etl")).isTrue();
        assertThat(findings()).containsExactly("merge-seen");
    }

    @Test
    void aPrincipalThatIsKnownToMergeBreaksNoWord() {
        table.updateProperties().set(NO_MERGES + ".ana", "false").commit();

        land(prepare(SPARK_COPY_ON_WRITE_MERGE), "ana", null);

        assertStillDeclared();
    }

    @Test
    void norDoesAClientThatSaysWhichOfItsCommitsAreStrict() {
        land(prepare(SPARK_COPY_ON_WRITE_MERGE), "", false);

        assertStillDeclared();
    }

    @Test
    void anUpdateOrASinksUpsertIsNoMerge() {
        Plan plan = plan();
        DataFile oneRow = DataFiles.builder(table.spec())
                .copy(plan.rows())
                .withRecordCount(1)
                .build();
        Plan update = new Plan("main", first, List.of(), oneRow, plan.inTarget(), plan.inRows(), plan.byKey());

        land(Prepared.of(table, it -> TRINO_UPDATE.on(it, update).commit()), "", null);
        land(prepare(FLINK_UPSERT), "", null);

        assertStillDeclared();
    }

    private void assertStillDeclared() {
        assertThat(passesAnAppend(TRINO_MERGE_THAT_ONLY_INSERTS, "etl")).isTrue();
        assertThat(findings()).isEmpty();
    }

    private boolean passesAnAppend(EngineStatement statement, String principal) {
        table.refresh();
        Prepared overtaken = prepare(statement);
        catalog.append("t");
        int status = send(overtaken, principal, null).status();
        assertThat(status).isIn(200, 409);
        return status == 200;
    }

    private List<String> findings() {
        return new HealthScan(catalog.ledger, List.of(catalog.warehouse), Runnable::run, () -> {})
                .rank(Namespace.empty(), _ -> true).tables().stream()
                        .flatMap(it -> it.findings().keySet().stream())
                        .map(Finding::label)
                        .toList();
    }

    private Plan plan() {
        return Plan.of(catalog, 2, "main", first, List.of());
    }

    private Prepared prepare(EngineStatement statement) {
        Plan plan = plan();
        return Prepared.of(table, it -> statement.on(it, plan).commit());
    }

    private void land(Prepared commit, String principal, @Nullable Boolean header) {
        TestCatalog.metadata(send(commit, principal, header));
        table.refresh();
    }

    private Reply send(Prepared commit, String principal, @Nullable Boolean header) {
        Caller caller =
                catalog.caller(catalog.newKey(), catalog.newKey(), header).as(Principal.named(principal));
        return catalog.owner.handle(
                catalog.request(Operation.COMMIT_TABLE, "t", commit.request().toString(), caller));
    }
}
