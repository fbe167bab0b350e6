package io.waybill.server.api;

import io.waybill.catalog.Reply;
import io.waybill.catalog.names.Names;
import io.waybill.ledger.Ledger;
import io.waybill.protocol.Problem;
import io.waybill.server.http.Call;
import io.waybill.server.http.ClientLibrary;
import io.waybill.storage.s3.MappedBuckets;
import io.waybill.tables.state.Definition;
import org.apache.iceberg.catalog.TableIdentifier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a table whose bucket has a stand-in from clients that would go to the bucket which its paths name. Iceberg's Java library
 * takes the mapping from the catalog, and PyIceberg follows a signer's address.
 *
 * @param signs whether clients' requests to storage are signed here
 */
public record MappedTables(Ledger ledger, MappedBuckets buckets, boolean signs) {
    /** It is cheap, and true for any client that {@link #screen} may refuse. */
    static boolean mayLoseItsWay(Call call) {
        String library = ClientLibrary.of(call.headers());
        return library != null
                ? !library.startsWith(ClientLibrary.JAVA)
                : call.header("User-Agent", "").regionMatches(true, 0, "duckdb", 0, "duckdb".length());
    }

    /** Returns the reply to a load, or a refusal in its place. It reads rows, and so may block. */
    Reply screen(Call call, TableIdentifier table, Reply loaded) {
        Reply refusal = refusalOf(call, table);
        if (refusal == null) {
            return loaded;
        }
        loaded.content().discard();
        return refusal;
    }

    private @Nullable Reply refusalOf(Call call, TableIdentifier table) {
        String library = ClientLibrary.of(call.headers());
        Long id = Names.tableId(ledger.rows().get(Names.key(table)));
        Definition.Placement placement = id == null ? null : Definition.placement(ledger.rows(), id);
        if (placement == null || (signs && library != null && library.startsWith(ClientLibrary.PYTHON))) {
            return null;
        }
        return placement.territory().directories().stream()
                .filter(buckets::moves)
                .findFirst()
                .map(directory ->
                        Reply.error(Problem.UNPROCESSABLE, """
                        Table %s names its files under %s, but they are now under %s, and this client cannot be told so. \
                        Use Iceberg's Java library, or PyIceberg with credentials.mode=signing, or rewrite the table's paths\
                        """.formatted(table, directory, buckets.locate(directory))))
                .orElse(null);
    }
}
