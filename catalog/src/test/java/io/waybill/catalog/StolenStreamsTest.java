package io.waybill.catalog;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.avro.AvroSchemaUtil;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What a principal that may only append can do to others' streams and readers. */
class StolenStreamsTest extends OnOneTable {
    private static final Map<String, String> FIRST_EPOCH =
            Map.of("spark.sql.streaming.queryId", "query", "spark.sql.streaming.epochId", "0");

    @Test
    void anEpochThatAnotherPrincipalClaimedFirstIsNotToldThatItLanded() {
        append(Principal.named("other"), newFile(), FIRST_EPOCH);
        DataFile rows = newFile();
        Caller job = catalog.caller("job", catalog.newKey(), null).as(Principal.named("job"));

        boolean isConfirmed = send(job, rows, FIRST_EPOCH) == 200;

        table.refresh();
        assertThat(Lake.live(table, "main").contains(rows.location())).isEqualTo(isConfirmed);
    }

    @Test
    @ExpectedToFail(
            value = "A stream's first commit looks the same from its job and from any other appender",
            withExceptions = AssertionError.class)
    void aSinkThatLooksForItsLastEpochFindsNoOtherPrincipalsClaim() {
        append(Principal.named("other"), newFile(), FIRST_EPOCH);

        table.refresh();
        assertThat(table.snapshots()).noneMatch(it -> it.summary().entrySet().containsAll(FIRST_EPOCH.entrySet()));
    }

    @Test
    void anAppendersOwnRerunIsDone() {
        checkState(append(Principal.named("job"), newFile(), FIRST_EPOCH) == 200);
        DataFile again = newFile();

        assertThat(append(Principal.named("job"), again, FIRST_EPOCH)).isEqualTo(200);

        table.refresh();
        assertThat(Lake.live(table, "main")).doesNotContain(again.location());
    }

    @Test
    void aStreamDoesNotPassToALaterPrincipalOfTheSameName() {
        checkState(append(new Principal("etl", "etl#1", 0), newFile(), checkpoint(1)) == 200);
        checkState(append(Principal.named("other"), newFile(), checkpoint(1000)) == 403);

        assertThat(append(new Principal("etl", "etl#2", 0), newFile(), checkpoint(1000)))
                .isEqualTo(403);
    }

    @Test
    void anAppenderCannotAddOneByteAsAParquetFile() {
        DataFile file = newFile();
        catalog.io.addFile(file.location(), new byte[1]);

        assertThat(append(Principal.named("etl"), file, Map.of())).isEqualTo(403);
    }

    @Test
    @ExpectedToFail(
            value = "The catalog reads a file's columns, and not its rows",
            withExceptions = AssertionError.class)
    void anAppenderCannotAddAFileWhoseRowsAreDamaged() throws IOException {
        DataFile file = newFile();
        try (var out = new DataFileWriter<>(new GenericDatumWriter<>())) {
            out.create(
                    AvroSchemaUtil.convert(table.schema(), "row"),
                    table.io().newOutputFile(file.location()).createOrOverwrite());
            out.appendEncoded(ByteBuffer.wrap(new byte[] {-1}));
        }

        assertThat(append(Principal.named("etl"), file, Map.of())).isEqualTo(403);
    }

    private static Map<String, String> checkpoint(int id) {
        return Map.of("flink.job-id", "job", "flink.operator-id", "sink", "flink.max-committed-checkpoint-id", "" + id);
    }

    private DataFile newFile() {
        return Lake.fileWithColumns(table);
    }

    private int append(Principal appender, DataFile file, Map<String, String> summary) {
        var provisos = Map.of(List.of("db", NAME.name()), Clearance.Proviso.ONLY_APPENDS);
        Caller caller = catalog.caller(appender.id(), catalog.newKey(), null)
                .as(appender)
                .with(new Clearance(List.of(), true, null, true, null, provisos));
        return send(caller, file, summary);
    }

    private int send(Caller caller, DataFile file, Map<String, String> summary) {
        String body = appendOf(file).putPOJO("summary", summary).toString();
        return catalog.owner
                .handle(catalog.request(Operation.APPEND, NAME.name(), body, caller))
                .status();
    }
}
