package io.waybill.harness.client;

import static io.waybill.catalog.Lake.assertHolds;
import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.apache.iceberg.types.Types.NestedField.required;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.UUID;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.Schema;
import org.apache.iceberg.data.GenericFileWriterFactory;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.exceptions.CleanableFailure;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A column becomes required while writers and old snapshots hold rows without a value for it. */
class RequiredColumnsTest extends OnACluster {
    private static final Type INT = Types.IntegerType.get();
    private static final NestedField OPTIONAL = optional(1, "price", INT);
    private static final NestedField REQUIRED = OPTIONAL.asRequired();

    @BeforeEach
    void beginWithAnOptionalColumn() {
        replace(OPTIONAL);
    }

    @Test
    void aStockWritersNullIsRefusedAndItsValueLands() {
        DataFile without = write(FileFormat.PARQUET, null);
        DataFile with = write(FileFormat.PARQUET, 5);
        replace(REQUIRED);

        assertRefused(() -> append(without));
        append(with);
        assertHolds(observed, with);
    }

    @Test
    void aFileThatLacksANewRequiredColumnIsRefused() {
        DataFile file = write(FileFormat.PARQUET, 5);
        replace(OPTIONAL, required(2, "tax", INT));

        assertRefused(() -> append(file));
        assertRefused(client().table(name).newAppend().appendFile(file)::commit);
    }

    @Test
    void aRequiredMemberNeedsNoValueWhereItsStructIsMissingOrNull() {
        DataFile missing = write(FileFormat.PARQUET, null);
        replace(OPTIONAL, optional(2, "tax", Types.StructType.of(required(3, "rate", INT))));
        append(missing);
        observed.updateSchema()
                .allowIncompatibleChanges()
                .addRequiredColumn("tax", "code", INT)
                .commit();
        DataFile isNull = write(FileFormat.PARQUET, null);
        append(isNull);

        assertHolds(observed, missing, isNull);
    }

    @Test
    void ourClientDoesNotRelabelAnOverwrite() {
        Runnable commit = client().table(name).newOverwrite().addFile(write(FileFormat.AVRO, null))::commit;
        replace(REQUIRED);
        DataFile rivals = write(FileFormat.AVRO, 5);
        append(rivals);

        assertRefused(commit);
        assertHolds(observed, rivals);
    }

    @Test
    void aRollbackAcrossTheReplaceWaitsUntilTheColumnIsOptional() {
        DataFile file = write(FileFormat.PARQUET, null);
        long old = append(file);
        replace(REQUIRED);

        assertRefused(() -> goBackTo(old));
        observed.updateSchema().makeColumnOptional("price").commit();
        goBackTo(old);
        assertHolds(observed, file);
    }

    @Test
    void aReplaceLeavesOldRowsUnderATagButNotUnderABranch() {
        long old = append(write(FileFormat.PARQUET, null));
        observed.manageSnapshots()
                .createBranch("side", old)
                .createTag("kept", old)
                .commit();

        assertRefused(() -> replace(REQUIRED));
        observed.manageSnapshots().removeBranch("side").commit();
        replace(REQUIRED);
        assertHolds(observed);
    }

    @Test
    void aReplaceLeavesNoOldRowsUnderABranchOfATableWithoutMain() {
        observed.newAppend()
                .appendFile(write(FileFormat.PARQUET, null))
                .toBranch("audit")
                .commit();

        assertRefused(() -> replace(REQUIRED));
    }

    @Test
    @ExpectedToFail("A snapshot that is on no branch is judged by its schema alone")
    void aRollbackOfRowsThatWereVouchedForCanBeUndone() {
        long first = append(write(FileFormat.PARQUET, 5));
        long second = append(write(FileFormat.PARQUET, 6));
        requireInPlace();
        goBackTo(first);

        assertThatCode(() -> goBackTo(second)).doesNotThrowAnyException();
    }

    @Test
    void aUserMayVouchForTheRowsThatATableHas() {
        DataFile file = write(FileFormat.PARQUET, 5);
        long vouchedFor = append(file);
        requireInPlace();

        observed.manageSnapshots().createBranch("side", vouchedFor).commit();
        long later = append(write(FileFormat.PARQUET, 6));
        observed.manageSnapshots().replaceBranch("side", later).commit();
        goBackTo(vouchedFor);

        assertHolds(observed, file);
    }

    @Test
    @ExpectedToFail("The catalog looks for nulls only in Parquet's footers")
    void aStockWritersNullIsRefusedInAnyFormat() {
        DataFile file = write(FileFormat.ORC, null);
        replace(REQUIRED);

        assertRefused(() -> append(file));
    }

    @Test
    @ExpectedToFail("A user's word for a branch's rows is taken for its whole history")
    void aRollbackToANullThatWasDeletedBeforeTheColumnWasRequiredIsRefused() {
        DataFile file = write(FileFormat.PARQUET, null);
        long old = append(file);
        observed.newDelete().deleteFile(file).commit();
        requireInPlace();

        assertRefused(() -> goBackTo(old));
    }

    private static void assertRefused(Runnable commit) {
        assertThatThrownBy(commit::run).isInstanceOf(CleanableFailure.class).hasMessageContaining("is required now");
    }

    private void requireInPlace() {
        observed.updateSchema()
                .allowIncompatibleChanges()
                .requireColumn("price")
                .commit();
    }

    private void goBackTo(long snapshotId) {
        observed.manageSnapshots().setCurrentSnapshot(snapshotId).commit();
    }

    private long append(DataFile file) {
        observed.newAppend().appendFile(file).commit();
        return observed.currentSnapshot().snapshotId();
    }

    private void replace(NestedField... columns) {
        stock.buildTable(name, new Schema(columns)).replaceTransaction().commitTransaction();
        observed.refresh();
    }

    private DataFile write(FileFormat format, Integer price) {
        var file = observed.io().newOutputFile(format.addExtension(observed.location() + "/data/" + UUID.randomUUID()));
        var writer = new GenericFileWriterFactory.Builder(observed)
                .dataFileFormat(format)
                .build()
                .newDataWriter(observed.encryption().encrypt(file), observed.spec(), null);
        try (writer) {
            GenericRecord row = GenericRecord.create(observed.schema());
            row.setField("price", price);
            writer.write(row);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return writer.toDataFile();
    }
}
