package io.waybill.catalog.views;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.waybill.catalog.names.Names;
import io.waybill.catalog.warehouses.WarehouseLedger;
import io.waybill.ledger.Command;
import io.waybill.ledger.Edit;
import io.waybill.ledger.KeyTag;
import io.waybill.ledger.Packer;
import io.waybill.ledger.Rows;
import io.waybill.ledger.Unpacker;
import io.waybill.protocol.Problem;
import io.waybill.tables.Refusal;
import io.waybill.tables.state.CheckedProperties;
import io.waybill.tables.state.NewVersion;
import java.util.ArrayList;
import java.util.List;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.rest.responses.ImmutableLoadViewResponse;
import org.apache.iceberg.rest.responses.LoadViewResponseParser;
import org.apache.iceberg.util.JsonUtil;
import org.apache.iceberg.view.ViewMetadata;
import org.jspecify.annotations.Nullable;

/** A view's row holds the reply to a load. */
public final class ViewRows {
    private static final int MAX_BYTES = 8 << 20;

    private ViewRows() {}

    static byte[] of(ViewMetadata view, String file) {
        return row(CheckedProperties.marked(json(view, file)));
    }

    /** For a view from a file, whose properties anyone may have written. */
    static byte[] unchecked(ViewMetadata view, String file) {
        return row(json(view, file));
    }

    private static byte[] json(ViewMetadata view, String file) {
        byte[] reply = Refusal.ifInvalid(() -> LoadViewResponseParser.toJson(ImmutableLoadViewResponse.builder()
                        .metadata(view)
                        .metadataLocation(file)
                        .build()))
                .getBytes(UTF_8);
        if (reply.length > MAX_BYTES) {
            throw new Refusal(Problem.TOO_LARGE, "A view's metadata may be " + (MAX_BYTES >> 20) + " MB at most");
        }
        return reply;
    }

    private static byte[] row(byte[] reply) {
        return new Packer().tag(Names.Kind.VIEW.ordinal()).bytes(reply).pack();
    }

    static byte[] require(byte @Nullable [] row, TableIdentifier name) {
        if (row == null || Names.kindOf(row) != Names.Kind.VIEW) {
            throw new Refusal(Problem.NO_SUCH_VIEW, "View does not exist: " + name);
        }
        return row;
    }

    static byte[] reply(byte[] row, Rows rows) {
        Unpacker in = new Unpacker(row);
        var _ = in.tag();
        return CheckedProperties.shown(in.bytes(), "/metadata/properties", rows::get);
    }

    /** The metadata files of the views that a command stores, in any warehouse. */
    public static List<NewVersion.LooseFile> filesIn(Command command) {
        List<NewVersion.LooseFile> files = new ArrayList<>();
        for (Edit edit : command.edits()) {
            if (edit instanceof Edit.Put put
                    && WarehouseLedger.withoutPrefix(put.key())[0] == KeyTag.NAME.value()
                    && Names.kindOf(put.value()) == Names.Kind.VIEW) {
                Unpacker in = new Unpacker(put.value());
                var _ = in.tag();
                String file = JsonUtil.parse(in.text(), json -> JsonUtil.getString("metadata-location", json));
                files.add(new NewVersion.LooseFile(file, put));
            }
        }
        return files;
    }

    static ViewMetadata metadata(byte[] row, Rows rows) {
        return LoadViewResponseParser.fromJson(new String(reply(row, rows), UTF_8))
                .metadata();
    }
}
