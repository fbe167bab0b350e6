package io.waybill.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.waybill.ledger.Command;
import io.waybill.ledger.Edit;
import io.waybill.ledger.FormatLevel;
import io.waybill.ledger.Ledger;
import io.waybill.ledger.Packer;
import io.waybill.protocol.Keys;
import io.waybill.tables.Invariant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.inmemory.InMemoryFileIO;
import org.apache.iceberg.io.OutputFile;

/**
 * Has the JVM load and compile the commit path before work comes all at once, as a hot table does, or the backlog after a
 * restart. Cold code cannot keep up with either. So a node that has served few commits makes up the rest on a catalog in
 * memory, which shares nothing with the real one. See journal/rehearsal.md.
 */
public final class Rehearsal {
    /** By then the quick compiler has had all that each commit runs. */
    static final int COMMITS = 1000;

    private static final int COMMITS_PER_LOAD = 50;
    private static final Namespace NAMESPACE = Namespace.of("rehearsal");
    private static final String TABLE = "events";

    private static final String DEFINITION = """
            {"name": "events", "properties": {"waybill.profile": "streaming"},
             "schema": {"type": "struct", "fields": [
               {"id": 1, "name": "id", "type": "long", "required": true},
               {"id": 2, "name": "part", "type": "int", "required": true},
               {"id": 3, "name": "text", "type": "string", "required": false}]},
             "partition-spec": {"fields": [{"source-id": 2, "field-id": 1000, "name": "part", "transform": "identity"}]}}""";

    private final Platform platform;
    private final AtomicInteger commitsLeft = new AtomicInteger(COMMITS);

    public Rehearsal(Platform platform) {
        this.platform = platform;
    }

    /** A real commit does as well. */
    void noteCommit() {
        if (commitsLeft.get() > 0) {
            commitsLeft.decrementAndGet();
        }
    }

    /** Returns how many commits it made up. */
    public int run(Supplier<Ledger> scratch) {
        if (commitsLeft.get() <= 0) {
            return 0;
        }
        Stage stage = new Stage(scratch.get());
        int made = 0;
        try {
            stage.send(Operation.CREATE_NAMESPACE, "", "{\"namespace\": [\"rehearsal\"]}");
            stage.send(Operation.CREATE_TABLE, "", DEFINITION);
            while (commitsLeft.getAndDecrement() > 0) {
                platform.giveWay();
                stage.append(made++);
                if (made % COMMITS_PER_LOAD == 0) {
                    stage.send(Operation.LOAD_TABLE, TABLE, "");
                    stage.send(Operation.LOAD_CHANGES, TABLE, "");
                }
            }
        } finally {
            stage.files.forEach(stage.io::deleteFile);
        }
        return made;
    }

    private static String appendOf(String file, int partition) {
        return """
            {"data-files": [{"spec-id": 0, "content": "data", "file-path": "%s", "file-format": "parquet",
              "partition": [%d], "file-size-in-bytes": 1, "record-count": 1, "split-offsets": [0],
              "column-sizes": {"keys": [1, 3], "values": [1, 1]},
              "value-counts": {"keys": [1, 3], "values": [1, 1]},
              "null-value-counts": {"keys": [1, 3], "values": [0, 0]},
              "lower-bounds": {"keys": [1, 3], "values": ["0100000000000000", "61"]},
              "upper-bounds": {"keys": [1, 3], "values": ["0100000000000000", "61"]}}]}""".formatted(file, partition);
    }

    private final class Stage {
        final String warehouse = "memory://rehearsal/" + UUID.randomUUID();

        /** Iceberg keeps them in a static map, so they must be deleted. */
        final Set<String> files = ConcurrentHashMap.newKeySet();

        final InMemoryFileIO io = new InMemoryFileIO() {
            @Override
            public OutputFile newOutputFile(String location) {
                files.add(location);
                return super.newOutputFile(location);
            }
        };

        final Ledger ledger;
        final Catalog catalog;

        Stage(Ledger ledger) {
            this.ledger = ledger;
            byte[] format = new Packer().number(FormatLevel.NEWEST.number()).pack();
            var _ = ledger.propose(new Command(null, List.of(), List.of(new Edit.Put(FormatLevel.key(), format))));
            Settings settings = new Settings(List.of(warehouse), true, 8 << 20, 10);
            catalog = new Catalog(ledger, io, settings, platform, _ -> Reply.noContent());
        }

        void append(int number) {
            String file = warehouse + "/data/" + number + ".parquet";
            files.add(file);
            io.addFile(file, new byte[1]);
            send(Operation.APPEND, TABLE, appendOf(file, number % 4));
        }

        void send(Operation operation, String name, String body) {
            UUID spare = Keys.mint(ledger.now(), platform.random());
            String key = operation.mutates() ? spare.toString() : null;
            Caller caller = new Caller("", "rehearsal", key, spare, null);
            Reply reply =
                    catalog.handle(new Request(operation, NAMESPACE, name, Map.of(), body.getBytes(UTF_8), caller));
            Invariant.check(reply.status() == 200, "A rehearsal's requests must succeed");
        }
    }
}
