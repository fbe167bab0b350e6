package io.waybill.ledger.raft.flow;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import io.waybill.ledger.raft.engine.Engine;
import java.util.Objects;
import java.util.stream.LongStream;

/** Lets tests of other packages look into a node's log. */
public final class Rounds {
    private Rounds() {}

    /** Whether a round after an index has a command that a node proposed, whether or not it is committed. */
    public static boolean haveAProposalAfter(long index, Engine engine) {
        return LongStream.rangeClosed(index + 1, engine.lastEntry().getIndex())
                .mapToObj(engine::entry)
                .filter(Objects::nonNull)
                .filter(entry -> entry.getType() == EntryType.ENTRY_TYPE_DATA)
                .flatMap(entry -> Round.unpack(entry.getData()).parcels().stream())
                .anyMatch(parcel -> parcel.number() != 0);
    }
}
