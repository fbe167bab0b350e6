package io.waybill.harness.faults.node;

import io.waybill.ledger.UnavailableException;
import io.waybill.ledger.raft.MarkStore;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The archive's storage, which takes no writes while the node's {@link Switches} say so. */
record SwitchedArchive(MarkStore real, Switches switches) implements MarkStore {
    @Override
    public byte @Nullable [] read(String name) {
        return real.read(name);
    }

    @Override
    public void write(String name, byte[] content) {
        if (switches.isArchiveStalled()) {
            throw new UnavailableException("The archive is stalled");
        }
        real.write(name, content);
    }

    @Override
    public List<String> list(String folder) {
        return real.list(folder);
    }

    @Override
    public void delete(String name) {
        real.delete(name);
    }
}
