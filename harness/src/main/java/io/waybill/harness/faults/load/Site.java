package io.waybill.harness.faults.load;

import com.google.common.collect.Multiset;
import io.waybill.harness.faults.history.History;
import io.waybill.harness.faults.history.Recorder;
import io.waybill.harness.faults.history.Write;
import io.waybill.harness.faults.history.Write.Belief;
import io.waybill.harness.faults.wire.Network;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.iceberg.catalog.TableIdentifier;

/** What all the clients of a run share. */
record Site(String namespace, Network network, History history, AtomicLong rowCount, Multiset<String> racingExpiries) {
    static final List<String> TABLES =
            List.of("strict1", "strict2", "strict3", Recorder.REBASED + 1, Recorder.REBASED + 2, Recorder.REBASED + 3);

    TableIdentifier identifier(String table) {
        return TableIdentifier.of(namespace, table);
    }

    String tables() {
        return "/v1/namespaces/" + namespace + "/tables";
    }

    String path(String table) {
        return tables() + "/" + table;
    }

    String newRow() {
        return Long.toString(rowCount.incrementAndGet(), Character.MAX_RADIX);
    }

    void believe(String writer, String row, List<String> tables, Belief belief) {
        history.writes().add(new Write(writer, row, tables, belief));
    }
}
