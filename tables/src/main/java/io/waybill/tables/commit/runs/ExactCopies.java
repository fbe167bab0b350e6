package io.waybill.tables.commit.runs;

import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.Multiset;
import com.google.common.hash.Hashing;
import com.google.common.hash.HashingInputStream;
import com.google.common.io.ByteStreams;
import io.waybill.tables.Refusal;
import io.waybill.tables.files.Locations;
import io.waybill.tables.files.StorageException;
import io.waybill.tables.files.Warehouse;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * Tells whether a commit only puts the same bytes in the place of some files, as the rerun of a deterministic job does.
 * Whatever statement it came from, dropping it loses no row.
 */
record ExactCopies(Warehouse warehouse) {
    private static final int MAX_FILES = 1000;
    private static final long MAX_BYTES = 256 << 20;

    /** False too if the files are too many or too large to compare, or storage does not show them. */
    boolean replace(List<String> originals, List<String> copies) {
        if (!warehouse.checksDataFiles()
                || copies.isEmpty()
                || copies.size() != originals.size()
                || copies.size() > MAX_FILES) {
            return false;
        }
        try {
            // Folders come first, so that nothing is asked about another table's file.
            if (!describe(originals, _ -> 0).equals(describe(copies, _ -> 0))) {
                return false;
            }
            var sizes = describe(originals, warehouse::sizeOf);
            return sizes.stream().mapToLong(it -> it.getValue().orElse(0)).sum() <= MAX_BYTES
                    && sizes.equals(describe(copies, warehouse::sizeOf))
                    && describe(originals, this::hash).equals(describe(copies, this::hash));
        } catch (Refusal | StorageException _) {
            return false;
        }
    }

    /** With each file's folder, since equal bytes in another partition can be other rows. */
    private <T> Multiset<Map.Entry<String, T>> describe(List<String> files, Function<String, T> trait) {
        return ImmutableMultiset.copyOf(
                warehouse.parallel().map(files, file -> Map.entry(Locations.directoryOf(file), trait.apply(file))));
    }

    private String hash(String file) {
        try (var in = new HashingInputStream(Hashing.sha256(), warehouse.open(file))) {
            ByteStreams.exhaust(ByteStreams.limit(in, MAX_BYTES));
            return in.hash().toString();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
