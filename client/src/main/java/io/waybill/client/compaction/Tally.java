package io.waybill.client.compaction;

/**
 * What some rounds of compaction did.
 *
 * @param conflicts rewrites that did not land because another commit had changed their files
 */
public record Tally(
        int dataFilesRemoved, int dataFilesAdded, int deleteFilesRemoved, long bytes, int manifests, int conflicts) {
    public static final Tally NONE = new Tally(0, 0, 0, 0, 0, 0);

    public static Tally ofManifests(int count) {
        return new Tally(0, 0, 0, 0, count, 0);
    }

    public static Tally ofConflicts(int count) {
        return new Tally(0, 0, 0, 0, 0, count);
    }

    public Tally plus(Tally other) {
        return new Tally(
                dataFilesRemoved + other.dataFilesRemoved,
                dataFilesAdded + other.dataFilesAdded,
                deleteFilesRemoved + other.deleteFilesRemoved,
                bytes + other.bytes,
                manifests + other.manifests,
                conflicts + other.conflicts);
    }

    @Override
    public String toString() {
        return "%d data files into %d, %d bytes, %d delete files removed, %d manifests rewritten, %d conflicts"
                .formatted(dataFilesRemoved, dataFilesAdded, bytes, deleteFilesRemoved, manifests, conflicts);
    }
}
