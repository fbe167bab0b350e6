package io.waybill.ledger.raft;

import io.waybill.ledger.Edit;
import io.waybill.ledger.Gap;
import io.waybill.ledger.Packer;
import io.waybill.ledger.Rows;
import io.waybill.ledger.Unpacker;
import java.util.Arrays;

/** How a cluster came by its rows, which decides what it may take for its own without being told. The row holds the position. */
public enum Beginning {
    /** It began empty, or a release before 0.7.0 restored it. It has used all that its rows name. */
    ORIGINAL,
    /** It may be the successor of the cluster that wrote its rows, or a copy of one that still runs. */
    RESTORED,
    /** It is that cluster's successor, and has fenced it or has the operator's word that it is stopped. */
    PROMOTED;

    private static final byte[] KEY = Gap.prefix().tag('b').pack();

    public static Beginning of(long cluster, Rows rows) {
        byte[] row = rows.get(KEY);
        if (row == null) {
            return ORIGINAL;
        }
        Unpacker in = new Unpacker(row);
        return in.fixed() == cluster ? values()[in.tag()] : ORIGINAL;
    }

    /** Whether a cluster was promoted from a standby that followed another. */
    static boolean followed(long cluster, long other, Rows rows) {
        return Arrays.equals(rows.get(KEY), promoted(cluster, other).value());
    }

    static Edit.Put promoted(long cluster, long followed) {
        return new Edit.Put(KEY, PROMOTED.row(cluster).fixed(followed).pack());
    }

    Edit.Put put(long cluster) {
        return new Edit.Put(KEY, row(cluster).pack());
    }

    private Packer row(long cluster) {
        return new Packer().fixed(cluster).tag(ordinal());
    }
}
