package io.waybill.tables.commit.runs;

import com.google.common.primitives.Longs;
import io.waybill.tables.Refusal;
import io.waybill.tables.state.Run;
import io.waybill.tables.state.SnapshotInfo;
import java.util.Map;
import org.apache.iceberg.DataOperations;
import org.jspecify.annotations.Nullable;

/** The name and rising number that a writer may put in a snapshot's summary, so that its rerun is recognised. */
public final class WriterSequence {
    public static final String NAME = "waybill.writer";
    public static final String SEQUENCE = "waybill.writer-sequence";

    private WriterSequence() {}

    /** Refuses half a name and number, which would silently guard nothing. */
    static void requireValid(Map<String, String> summary) {
        if ((summary.containsKey(NAME) || summary.containsKey(SEQUENCE)) && runIn(summary, "") == null) {
            throw Refusal.badRequest("A writer needs both a name and a sequence that is a whole number, 0 or more");
        }
    }

    /** A snapshot that only deletes can be made twice without harm, so it is no {@linkplain Run#part part} of its run. */
    static boolean onlyDeletes(Map<String, String> summary) {
        return DataOperations.DELETE.equals(summary.get(SnapshotInfo.OPERATION));
    }

    static @Nullable Run runIn(Map<String, String> summary, String principal) {
        String name = summary.getOrDefault(NAME, "");
        Long number = Longs.tryParse(summary.getOrDefault(SEQUENCE, ""));
        return name.isEmpty() || number == null || number < 0
                ? null
                : new Run(Run.Kind.WRITER, principal, name, number);
    }
}
