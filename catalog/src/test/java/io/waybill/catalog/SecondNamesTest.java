package io.waybill.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.apache.avro.generic.GenericRecord;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.GenericStatisticsFile;
import org.apache.iceberg.TableMetadataParser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No commit gives a file a second name, since an engine's expiry would take it for another file and delete it. */
class SecondNamesTest extends OnOneTable {
    private final DataFile file = Lake.file(table);

    @ParameterizedTest
    @CsvSource({"s3, s3a", "s3a, s3", "s3a, s3n"})
    void aDeletedFileComesBackOnlyUnderItsName(String first, String second) {
        addAndDelete(spelled(first, file));
        catalog.failOver();

        assertSecondName(commit(Prepared.append(table, spelled(second, file))));
        assertSecondName(call(Operation.APPEND, appendOf(spelled(second, file))));
        land(Prepared.append(table, spelled(first, file)));
        Lake.assertHolds(table, spelled(first, file));
    }

    @Test
    void aStagedSnapshotCannotRespellALiveFile() {
        Prepared staged = Prepared.of(
                table,
                draft -> draft.newFastAppend()
                        .appendFile(spelled("s3a", file))
                        .stageOnly()
                        .commit());
        land(Prepared.append(table, file));
        ObjectNode request = staged.request();
        request.putArray("requirements");
        snapshotIn(request).put("sequence-number", 2);

        assertSecondName(call(Operation.COMMIT_TABLE, request));
    }

    @Test
    void oneCommitCannotBringBothNames() {
        assertSecondName(commit(Prepared.append(table, file, spelled("s3a", file))));
    }

    @Test
    void anOffsetDoesNotMakeAnotherDataFile() {
        recreate(3);
        DataFile live = Lake.file(table);
        land(Prepared.append(table, live));
        Prepared again = Prepared.append(table, live);
        AvroEdits.edit(
                catalog.io,
                again.snapshot().allManifests(catalog.io).getFirst().path(),
                entries -> ((GenericRecord) entries.getFirst().get("data_file")).put("content_offset", 4L));

        assertThat(commit(again).status()).isEqualTo(422);
        Lake.assertHolds(table, live);
    }

    @Test
    void aManifestKeepsItsName() {
        land(Prepared.append(table, file));
        Prepared next = Prepared.append(table, Lake.file(table));
        AvroEdits.edit(
                catalog.io,
                next.snapshot().manifestListLocation(),
                list -> list.getLast()
                        .put(
                                "manifest_path",
                                copied(list.getLast().get("manifest_path").toString())));

        assertSecondName(commit(next));
    }

    @Test
    void aStockExpirySparesAFileThatCameWithTwoNames() {
        addAndDelete(file);
        Prepared elsewhere = Prepared.append(table, spelled("s3a", file));
        String metadata = table.location() + "/metadata/elsewhere.metadata.json";
        TableMetadataParser.write(elsewhere.current(), catalog.io.newOutputFile(metadata));
        unregisterTheTable();
        registerUnderItsName(metadata);
        table.refresh();

        assertThatThrownBy(table.expireSnapshots().expireOlderThan(Long.MAX_VALUE)::commit)
                .hasMessageContaining("would delete the live file");

        assertThat(catalog.files).contains(file.location());
    }

    @Test
    void statisticsKeepTheirName() {
        long first = land(Prepared.append(table, file)).snapshot().snapshotId();
        long second = land(Prepared.append(table, Lake.file(table))).snapshot().snapshotId();
        String statistics = Lake.write(table);
        land(statistics(first, statistics));

        assertSecondName(commit(statistics(second, spelled("s3a", statistics))));
    }

    @Test
    void aRegisteredTableKeepsItsNames() {
        addAndDelete(spelled("s3a", file));
        table.newAppend().appendFile(Lake.file(table)).commit();
        registerAgain();
        table.refresh();

        assertSecondName(commit(Prepared.append(table, file)));
    }

    @Test
    void aRespelledLocationDoesNotRenameTheFiles() {
        addAndDelete(file);
        table.updateLocation()
                .setLocation(table.location().replace("s3:", "s3a:"))
                .commit();

        assertSecondName(commit(Prepared.append(table, spelled("s3a", file))));
    }

    @ParameterizedTest
    @CsvSource({"s3, /data/, 0", "s3a, -imported/, 0", "s3a, /data/, 1"})
    void theHistoryIsReadOnlyInDoubt(String scheme, String directory, int expected) {
        String oldest = land(Prepared.append(table, file)).snapshot().manifestListLocation();
        land(Prepared.append(table, Lake.file(table)));
        String path = table.location() + directory + "new.parquet";
        catalog.io.addFile(path, new byte[1]);
        catalog.reads.clear();

        land(Prepared.append(table, at(spelled(scheme, path))));

        assertThat(List.copyOf(catalog.reads)).filteredOn(oldest::equals).hasSize(expected);
    }

    @Test
    void writersThatSpellDifferentlyHaveNoManifestReadAgain() {
        land(Prepared.append(table, file));
        Prepared other = land(Prepared.append(table, spelled("s3a", Lake.file(table))));
        List<String> manifests = other.snapshot().allManifests(catalog.io).stream()
                .map(manifest -> manifest.path())
                .toList();
        catalog.reads.clear();

        land(Prepared.append(table, Lake.file(table)));
        land(Prepared.append(table, spelled("s3a", Lake.file(table))));

        assertThat(List.copyOf(catalog.reads)).doesNotContainAnyElementsOf(manifests);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void justTheSecondNamesAreRefused(long seed) {
        Random random = new Random(seed);
        List<DataFile> files = Lake.files(table, 15);
        Map<Integer, String> firstSchemes = new HashMap<>();
        List<DataFile> live = new ArrayList<>();
        for (int step = 0; step < 40; step++) {
            int chosen = random.nextInt(files.size());
            String scheme = List.of("s3", "s3", "s3a", "s3n").get(random.nextInt(4));
            DataFile named = spelled(scheme, files.get(chosen));
            if (firstSchemes.computeIfAbsent(chosen, _ -> scheme).equals(scheme)) {
                addAndDelete(named);
            } else {
                assertSecondName(commit(Prepared.append(table, named)));
            }
            switch (random.nextInt(8)) {
                case 0 -> catalog.failOver();
                case 1 -> registerAgain();
                default -> {
                    live.add(Lake.file(table));
                    call(Operation.APPEND, appendOf(live.getLast()));
                }
            }
            table.refresh();
        }
        Lake.assertHolds(table, live);
    }

    /** Spark's add_files chooses the spelling itself, so its user cannot give the first name. */
    @Test
    void aWriterThatCannotRespellADeletedFileIsToldToCopyIt() {
        addAndDelete(file);

        Reply reply = commit(Prepared.append(table, spelled("s3a", file)));

        assertThat(TestCatalog.text(reply)).containsIgnoringCase("copy");
    }

    private void addAndDelete(DataFile named) {
        land(Prepared.append(table, named));
        table.newDelete().deleteFile(named).commit();
    }

    private Prepared statistics(long snapshotId, String path) {
        return Prepared.of(
                table,
                draft -> draft.updateStatistics()
                        .setStatistics(new GenericStatisticsFile(snapshotId, path, 1, 1, List.of()))
                        .commit());
    }

    private DataFile spelled(String scheme, DataFile original) {
        return at(spelled(scheme, original.location()));
    }

    private DataFile at(String path) {
        return DataFiles.builder(table.spec()).copy(file).withPath(path).build();
    }

    /** The test's storage compares text, so it gets a file under each name. */
    private String spelled(String scheme, String path) {
        String name = path.replace("s3:", scheme + ":");
        catalog.io.addFile(name, new byte[1]);
        return name;
    }

    private String copied(String path) {
        String name = spelled("s3a", path);
        try (InputStream in = catalog.io.newInputFile(path).newStream()) {
            catalog.io.addFile(name, in.readAllBytes());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return name;
    }

    private static void assertSecondName(Reply reply) {
        assertCannotTell(reply);
        assertThat(TestCatalog.text(reply)).contains("is the file that the table has as");
    }
}
