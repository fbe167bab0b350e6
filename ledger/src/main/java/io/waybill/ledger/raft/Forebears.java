package io.waybill.ledger.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.waybill.ledger.Edit;
import io.waybill.ledger.Gap;
import io.waybill.ledger.Packer;
import io.waybill.ledger.Rows;
import io.waybill.ledger.raft.guard.DataDirectory;
import java.util.ArrayList;
import java.util.List;

/**
 * The clusters that have served a ledger's rows, each of which leaves its id in them. A claim halts them all. It could not
 * find them by their marks, which are only in their first location, since that may be the one that was lost.
 */
final class Forebears {
    private Forebears() {}

    static Edit.Put signatureOf(long cluster) {
        String id = DataDirectory.name(cluster);
        return new Edit.Put(prefix().text(id).pack(), id.getBytes(UTF_8));
    }

    static List<String> in(Rows rows) {
        List<String> ids = new ArrayList<>();
        rows.scan(prefix().pack(), prefix().packEnd(), (_, id) -> ids.add(new String(id, UTF_8)));
        return ids;
    }

    private static Packer prefix() {
        return Gap.prefix().tag('a');
    }
}
