package io.waybill.tables.manifest;

import static org.assertj.core.api.Assertions.assertThat;

import io.waybill.tables.state.SnapshotInfo;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RememberedManifestTest {
    /** The cache weighs only the records, and a header is many times their size. */
    @Test
    void itsRecordsDoNotKeepTheWholeFileOnTheHeap() {
        List<byte[]> file = new ArrayList<>(List.of(smallFile()));
        WeakReference<byte[]> whole = new WeakReference<>(file.getFirst());
        AvroFile records = AvroFile.open("s3://b/list.avro", file.removeFirst()).recordsOnly();

        System.gc();

        assertThat(whole.get()).isNull();
        assertThat(ManifestListReader.read(records)).hasSize(1);
    }

    private static byte[] smallFile() {
        SnapshotInfo snapshot = new SnapshotInfo(1, null, 0, 0, Map.of(), "s3://b/list.avro", 0, null, null, null);
        return ManifestListWriter.write(1, snapshot, List.of(Manifest.unlisted("s3://b/m.avro", 100, 0)));
    }
}
