package io.waybill.ledger.raft.flow;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import io.waybill.ledger.raft.engine.Engine;
import io.waybill.ledger.store.Entry;
import io.waybill.ledger.store.Store;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** The end of a node's log, which its store lacks because no leader has said that it is committed. */
public final class LogTail {
    private LogTail() {}

    /** Applies a stretch of it to a copy of the store, as far as it can be read. Returns the last index applied. */
    public static long applyTo(Store copy, Engine engine, long after, long last) {
        long index = after;
        for (LogEntry entry; index < last && (entry = engine.entry(index + 1)) != null; ) {
            index++;
            if (entry.getType() == EntryType.ENTRY_TYPE_DATA) {
                copy.apply(commandsOf(index, Round.unpack(entry.getData())));
            }
        }
        return index;
    }

    /** Whether an entry after an index and before a term has commands, or cannot be read. */
    static boolean hasCommands(Engine engine, long after, long beforeTerm) {
        for (long index = after + 1; ; index++) {
            LogEntry entry = engine.entry(index);
            if (entry != null && entry.getId().getTerm() >= beforeTerm) {
                return false;
            }
            if (entry == null
                    || (entry.getType() == EntryType.ENTRY_TYPE_DATA
                            && !Round.unpack(entry.getData()).parcels().isEmpty())) {
                return true;
            }
        }
    }

    static List<Entry> commandsOf(long index, Round round) {
        List<Entry> entries = new ArrayList<>(List.of(new Entry(index, round.timeMillis(), ByteBuffer.allocate(0))));
        round.parcels().stream()
                .flatMap(parcel -> parcel.commands().stream())
                .filter(command -> !Digests.isRequest(command))
                .forEach(command -> entries.add(new Entry(index, round.timeMillis(), command)));
        return entries;
    }
}
