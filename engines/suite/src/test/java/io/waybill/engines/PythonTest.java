package io.waybill.engines;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.waybill.engines.Site.Backend;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PythonTest {
    @ParameterizedTest
    @CsvSource({"BLOB_SERVICE, STOCK", "BLOB_SERVICE, WAYBILL", "MINIO, STOCK", "MINIO, WAYBILL"})
    void appendsOverwritesAndTravels(Backend backend, Client client) throws IOException {
        try (Engine python = Engine.python(Site.shared(backend), client)) {
            python.run("namespace = 'python_%s'".formatted(client));
            assertThat(python.run("""
                    import random
                    import pyarrow as pa
                    # Large enough for a multipart upload.
                    rows = pa.table({"id": range(30), "noise": [random.randbytes(1 << 20) for _ in range(30)]})
                    catalog.create_namespace(namespace)
                    table = catalog.create_table((namespace, "features"), rows.schema)
                    table.append(rows)
                    first = table.current_snapshot().snapshot_id
                    table.overwrite(rows.slice(0, 1), "id < 20")
                    table = catalog.load_table((namespace, "features"))
                    print(table.scan().to_arrow().num_rows)
                    print(table.scan(snapshot_id=first).to_arrow().sort_by("id")["noise"].to_pylist() == rows["noise"].to_pylist())
                    """)).containsExactly("11", "True");
        }
    }

    @Test
    void aStaleStockAppendConflictsUntilTheTableAllowsRebase() throws IOException {
        try (Engine python = Engine.python(Site.shared(Backend.BLOB_SERVICE), Client.STOCK)) {
            python.run("""
                    import pyarrow as pa
                    row = pa.table({"id": [1]})
                    catalog.create_namespace("stale")
                    stale = catalog.create_table("stale.rows", row.schema)
                    catalog.load_table("stale.rows").append(row)
                    """);
            // Its append looks like an upsert of a new key.
            assertThatThrownBy(() -> python.run("stale.append(row)"))
                    .hasMessageContainingAll("CommitFailedException", "no-merges");

            python.run("catalog.update_namespace_properties('stale', updates={'waybill.rebase.no-merges': 'true'})");
            // It also looks like this overwrite, which found no row to replace.
            assertThatThrownBy(() -> python.run("stale.overwrite(row)"))
                    .hasMessageContainingAll("CommitFailedException", "no-overwrites");

            python.run(
                    "catalog.update_namespace_properties('stale', updates={'waybill.rebase.no-overwrites': 'true'})");
            python.run("stale.append(row)");

            assertThat(python.value("print(catalog.load_table('stale.rows').scan().to_arrow().num_rows)"))
                    .isEqualTo("2");
        }
    }
}
