package io.waybill.ledger.store;

/** A store on the heap that can be restored as a real one is, which takes classes that only this package sees. */
public final class MemoryDisk {
    private final Backend backend = new MemoryBackend();

    public Replica open() {
        return new Replica(backend);
    }

    /** Treats the content as a backup, and begins a new log on it. */
    public void restore() {
        Batch batch = new Batch();
        Position.restoredFrom(backend).writeTo(batch);
        backend.write(batch);
    }
}
