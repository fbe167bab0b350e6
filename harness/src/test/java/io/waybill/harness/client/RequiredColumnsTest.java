package io.waybill.harness.client;

import static io.waybill.catalog.Lake.assertHolds;
import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.apache.iceberg.types.Types.NestedField.required;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.waybill.catalog.Lake;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.Transaction;
import org.apache.iceberg.data.GenericFileWriterFactory;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.exceptions.CleanableFailure;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A column becomes required while writers and old snapshots hold rows without a value for it. */
class RequiredColumnsTest extends OnACluster {
    private static final Type INT = Types.IntegerType.get();
    private static final NestedField OPTIONAL = optional(1, "price", INT);
    private static final NestedField REQUIRED = OPTIONAL.asRequired();

    @TempDir
    private Path scratch;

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

    /** A Flink sink's committer holds the table as it was at its last commit. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void ourClientsValueLandsAcrossTheChangeAndItsNullDoesNot(boolean asRowDelta) {
        DataFile first = write(FileFormat.PARQUET, 4);
        append(first);
        DataFile with = write(FileFormat.PARQUET, 5);
        DataFile without = write(FileFormat.PARQUET, null);
        List<Runnable> commits = Stream.of(with, without)
                .<Runnable>map(file -> asRowDelta
                        ? client().table(name).newRowDelta().addRows(file)::commit
                        : client().table(name).newAppend().appendFile(file)::commit)
                .toList();
        requireInPlace();

        commits.getFirst().run();

        assertRefused(commits.getLast());
        assertHolds(observed, first, with);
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

    @ParameterizedTest
    @EnumSource(names = {"PARQUET", "ORC", "AVRO"})
    void aStockWritersNullIsRefusedInAnyFormat(FileFormat format) {
        DataFile file = write(format, null);
        replace(REQUIRED);

        assertRefused(() -> append(file));
    }

    /** Parquet's Java writer leaves a chunk's statistics out if its bounds are long. */
    @Test
    void longTextsAreJudgedByTheirPagesCounts() {
        NestedField text = optional(1, "price", Types.StringType.get());
        replace(text);
        String longText = "a".repeat(5_000);
        DataFile with = write(FileFormat.PARQUET, longText);
        DataFile without = writeAll(FileFormat.PARQUET, Arrays.asList(longText, null));
        replace(text.asRequired());

        assertRefused(() -> append(without));
        append(with);
        assertHolds(observed, with);
    }

    @Test
    void aStaleAvroFileLandsIfItHasValues() {
        DataFile file = write(FileFormat.AVRO, 5);
        requireInPlace();

        append(file);

        assertHolds(observed, file);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aLargeAvroFileIsJudgedToItsLastRow(boolean hasTextKeys) {
        Type keys = hasTextKeys ? Types.StringType.get() : Types.LongType.get();
        replace(optional(1, "price", Types.MapType.ofOptional(2, 3, keys, INT)));
        List<Map<Object, Integer>> rows = new ArrayList<>();
        new Random(1).longs(60_000).forEach(key -> rows.add(Map.of(hasTextKeys ? "" + key : key, 5)));
        DataFile with = writeAll(FileFormat.AVRO, rows);
        rows.add(Collections.singletonMap(hasTextKeys ? "last" : 0L, null));
        DataFile without = writeAll(FileFormat.AVRO, rows);
        replace(optional(1, "price", Types.MapType.ofRequired(2, 3, keys, INT)));

        assertRefused(() -> append(without));
        append(with);

        assertHolds(observed, with);
    }

    /** Trino's ORC files call a fixed column binary. */
    @ParameterizedTest
    @CsvSource({"1, 2", "2, 300", "7, 2", "7, 300", "1026, 16"})
    void binaryValuesOfTheRightLengthLandInAColumnThatBecameFixed(int rows, int length) {
        replace(optional(1, "other", INT), optional(2, "price", Types.BinaryType.get()));
        DataFile[] fitting = {writeLengths(rows, _ -> length), write(FileFormat.ORC, null)};
        List<DataFile> others = List.of(
                writeLengths(rows, _ -> length + 1),
                writeLengths(rows + 1, row -> length + row),
                writeLengths(rows + 1, row -> row == rows / 2 ? 0 : length),
                writeLengths(rows + 2, row -> row < rows ? length : row == rows ? length - 1 : length + 1));
        replace(optional(1, "other", INT), optional(2, "price", Types.FixedType.ofLength(length)));

        others.forEach(file -> assertThatThrownBy(() -> append(file)).hasMessageContaining("In " + file.location()));
        Arrays.stream(fitting).forEach(this::append);

        assertHolds(observed, fitting);
    }

    private DataFile writeLengths(int rows, IntUnaryOperator lengthAt) {
        return writeAll(
                FileFormat.ORC,
                IntStream.range(0, rows)
                        .map(lengthAt)
                        .mapToObj(ByteBuffer::allocate)
                        .toList());
    }

    /** A Spark stream keeps its first schema, and loads the table for each batch. */
    @ParameterizedTest
    @EnumSource(names = {"ORC", "AVRO"})
    void soIsAStreamsThroughOurClient(FileFormat format) {
        DataFile file = write(format, null);
        replace(REQUIRED);

        assertRefused(client().table(name).newFastAppend().appendFile(file)::commit);
    }

    @ParameterizedTest
    @EnumSource(names = {"PARQUET", "ORC", "AVRO"})
    void soIsANullInANestedColumn(FileFormat format) {
        Types.StructType struct = Types.StructType.of(optional(2, "net", INT));
        assertNestedNullIsRefused(format, struct, null, required(1, "price", struct));
        assertNestedNullIsRefused(
                format,
                struct,
                GenericRecord.create(struct),
                optional(1, "price", Types.StructType.of(required(2, "net", INT))));
        assertNestedNullIsRefused(
                format,
                Types.ListType.ofOptional(2, INT),
                Arrays.asList(5, null),
                optional(1, "price", Types.ListType.ofRequired(2, INT)));
        assertNestedNullIsRefused(
                format,
                Types.MapType.ofOptional(2, 3, INT, INT),
                Collections.singletonMap(5, null),
                optional(1, "price", Types.MapType.ofRequired(2, 3, INT, INT)));
    }

    @ParameterizedTest
    @EnumSource(names = {"PARQUET", "ORC", "AVRO"})
    void aNullOrEmptyListHasNoNullElement(FileFormat format) {
        replace(optional(1, "other", INT));
        replace(optional(1, "price", Types.ListType.ofOptional(2, INT)));
        DataFile[] files = {write(format, null), write(format, List.of()), write(format, List.of(5))};
        replace(optional(1, "price", Types.ListType.ofRequired(2, INT)));

        Arrays.stream(files).forEach(this::append);

        assertHolds(observed, files);
    }

    @Test
    void aFileWithoutFieldIdsIsJudgedByTheNameMapping() throws IOException {
        replace(REQUIRED);
        observed.updateProperties()
                .set(
                        TableProperties.DEFAULT_NAME_MAPPING,
                        "[{\"field-id\": %d, \"names\": [\"cost\"]}]"
                                .formatted(observed.schema().findField("price").fieldId()))
                .commit();
        DataFile without = writeWithoutIds("int32", _ -> {});
        DataFile with = writeWithoutIds("int32", row -> row.add("cost", 5));

        assertRefused(() -> append(without));
        append(with);
        assertHolds(observed, with);

        DataFile ofOldType = writeWithoutIds("int32", row -> row.add("cost", 5));
        replace(required(1, "price", Types.DoubleType.get()));
        assertThatThrownBy(() -> append(ofOldType)).hasMessageContaining("written as int, which cannot be read as");
        append(writeWithoutIds("double", row -> row.add("cost", 5.0)));
    }

    /** PyIceberg names the schema that its table object has. */
    @Test
    void anAppendThatNamesTheOlderSchemaLandsIfItHasValues() {
        append(write(FileFormat.PARQUET, 5));
        Transaction stale = observed.newTransaction();
        stale.newFastAppend().appendFile(write(FileFormat.PARQUET, 6)).commit();
        Snapshot snapshot = stale.table().currentSnapshot();
        requireInPlace();

        TableOperations table = ((HasTableOperations) observed).operations();
        table.commit(
                table.current(),
                TableMetadata.buildFrom(table.current())
                        .setBranchSnapshot(snapshot, "main")
                        .build());

        assertThat(observed.currentSnapshot().snapshotId()).isEqualTo(snapshot.snapshotId());
    }

    @Test
    void aRollbackPastTheDeleteFileOfANullIsRefused() {
        long old = append(write(FileFormat.PARQUET, null));
        observed.newRowDelta()
                .addDeletes(FileMetadata.deleteFileBuilder(observed.spec())
                        .ofPositionDeletes()
                        .withPath(Lake.write(observed))
                        .withFileSizeInBytes(1)
                        .withRecordCount(1)
                        .build())
                .commit();
        requireInPlace();

        assertRefused(() -> goBackTo(old));
    }

    @Test
    void aNewSnapshotOnTopDoesNotHideSuchARollback() {
        DataFile file = write(FileFormat.PARQUET, null);
        long old = append(file);
        observed.newDelete().deleteFile(file).commit();
        requireInPlace();
        Transaction fork = observed.newTransaction();
        fork.manageSnapshots().createBranch("side", old).commit();
        fork.newAppend()
                .appendFile(write(FileFormat.PARQUET, 5))
                .toBranch("side")
                .commit();

        assertRefused(fork::commitTransaction);
    }

    @Test
    void aRollbackToANullThatWasDeletedBeforeTheColumnWasRequiredIsRefused() {
        DataFile file = write(FileFormat.PARQUET, null);
        long old = append(file);
        observed.newDelete().deleteFile(file).commit();
        requireInPlace();

        assertRefused(() -> goBackTo(old));
    }

    private void assertNestedNullIsRefused(FileFormat format, Type type, Object value, NestedField stricter) {
        // So that the column gets new ids.
        replace(optional(1, "other", INT));
        replace(optional(1, "price", type));
        DataFile file = write(format, value);
        replace(stricter);

        assertRefused(() -> append(file));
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

    private DataFile writeWithoutIds(String type, Consumer<Group> fill) throws IOException {
        MessageType schema = MessageTypeParser.parseMessageType("message row { optional " + type + " cost; }");
        Path local = scratch.resolve(UUID.randomUUID() + ".parquet");
        try (var writer = ExampleParquetWriter.builder(new LocalOutputFile(local))
                .withType(schema)
                .build()) {
            Group row = new SimpleGroup(schema);
            fill.accept(row);
            writer.write(row);
        }
        String location = observed.location() + "/data/" + local.getFileName();
        try (var out = observed.io().newOutputFile(location).create()) {
            Files.copy(local, out);
        }
        return DataFiles.builder(observed.spec())
                .withPath(location)
                .withFileSizeInBytes(Files.size(local))
                .withRecordCount(1)
                .build();
    }

    private DataFile write(FileFormat format, Object price) {
        return writeAll(format, Collections.singletonList(price));
    }

    private DataFile writeAll(FileFormat format, List<?> prices) {
        var file = observed.io().newOutputFile(format.addExtension(observed.location() + "/data/" + UUID.randomUUID()));
        var writer = new GenericFileWriterFactory.Builder(observed)
                .dataFileFormat(format)
                .build()
                .newDataWriter(observed.encryption().encrypt(file), observed.spec(), null);
        try (writer) {
            for (Object price : prices) {
                GenericRecord row = GenericRecord.create(observed.schema());
                row.setField("price", price);
                writer.write(row);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return writer.toDataFile();
    }
}
