package io.waybill.harness;

import static com.tngtech.archunit.base.DescribedPredicate.not;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.waybill.ledger.raft.MachineClock;
import org.apache.iceberg.util.JsonUtil;
import org.junit.jupiter.api.Test;

/** What each module may know of the others. Maven alone would allow whatever arrives transitively. */
class ModuleBoundariesTest {
    private static final JavaClasses PRODUCT = new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .withImportOption(location -> !location.contains("-tests.jar"))
            .importPackages("io.waybill");

    private static final DescribedPredicate<JavaClass> HTTP =
            resideInAnyPackage("io.vertx..", "io.netty.handler.codec.http..", "java.net.http..", "org.apache.hc..");
    private static final DescribedPredicate<JavaClass> RAFT = resideInAPackage("com.alipay..");
    private static final DescribedPredicate<JavaClass> ROCKSDB = resideInAPackage("org.rocksdb..");
    private static final String SYSTEM_TIME =
            "(java|com\\.google)\\..*\\.(nanoTime|currentTimeMillis|now|system\\w*|sleep\\w*|createStarted)\\(.*";

    @Test
    void theLedgerKnowsNeitherIcebergNorHttp() {
        forbid(resideInAPackage("org.apache.iceberg..").or(HTTP), "io.waybill.ledger..");
    }

    @Test
    void onlyTheLedgersRaftPackageKnowsRaft() {
        noClasses()
                .that()
                .resideOutsideOfPackage("io.waybill.ledger.raft..")
                .should()
                .dependOnClassesThat(RAFT)
                .check(PRODUCT);
    }

    @Test
    void theLedgerReadsTheTimeAndSleepsOnlyThroughItsMachineClock() {
        noClasses()
                .that(resideInAPackage("io.waybill.ledger..")
                        .and(not(JavaClass.Predicates.belongToAnyOf(MachineClock.class))))
                .should()
                .accessTargetWhere(DescribedPredicate.describe(
                        "it is the system's time",
                        access -> access.getTarget().getFullName().matches(SYSTEM_TIME)))
                .check(PRODUCT);
    }

    @Test
    void tablesAndTheCatalogSeeOnlyTheLedgersInterface() {
        var internals = resideInAPackage("io.waybill.ledger.*..");
        forbid(internals.or(ROCKSDB).or(HTTP), "io.waybill.tables..", "io.waybill.catalog..");
    }

    @Test
    void clientsCarryNothingOfTheServer() {
        var server = resideInAPackage("io.waybill..")
                .and(not(resideInAnyPackage("io.waybill.client..", "io.waybill.protocol..")));
        forbid(server.or(ROCKSDB).or(resideInAPackage("io.vertx..")), "io.waybill.client..", "io.waybill.protocol..");
    }

    /** An engine's runtime jar has its own copy of Jackson, and these methods take and give that copy's classes. */
    @Test
    void theClientUsesNoneOfIcebergsJsonHelpers() {
        forbid(JavaClass.Predicates.belongToAnyOf(JsonUtil.class), "io.waybill.client..");
    }

    private static void forbid(DescribedPredicate<JavaClass> forbidden, String... packages) {
        noClasses()
                .that()
                .resideInAnyPackage(packages)
                .should()
                .dependOnClassesThat(forbidden)
                .check(PRODUCT);
    }
}
