package io.waybill.ledger.raft;

import com.alipay.sofa.jraft.entity.LogId;
import io.waybill.ledger.Packer;
import io.waybill.ledger.Unpacker;

/** Packs places in the log. They compare by term, then by index. */
final class LogIds {
    private LogIds() {}

    static Packer write(LogId id, Packer out) {
        return out.number(id.getIndex()).number(id.getTerm());
    }

    static LogId read(Unpacker in) {
        return new LogId(in.number(), in.number());
    }

    static boolean reaches(LogId id, LogId least) {
        return id.compareTo(least) >= 0;
    }
}
