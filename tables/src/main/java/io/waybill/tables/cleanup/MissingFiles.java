package io.waybill.tables.cleanup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import com.google.common.base.Strings;
import com.google.common.hash.BloomFilter;
import com.google.common.hash.Funnels;
import io.waybill.tables.files.Locations;
import io.waybill.tables.files.StorageException;
import io.waybill.tables.files.Warehouse;
import io.waybill.tables.memory.Reservation;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds which of many files are gone, for one {@link TableSearch}. It lists the prefixes that they share, and remembers all
 * that it sees for the next call. A listing only saves requests: a file counts as missing once it has been asked for by name.
 */
final class MissingFiles {
    /** Asking for fewer by name costs no more than a page of a listing. */
    private static final int FEWEST_FOR_A_LISTING = 8;

    /** A listing's pages come one after another, so a prefix with more files is split into several that are listed at once. */
    private static final int MOST_FOR_A_LISTING = 1000;

    /** A listing ends after this many entries for each file that it seeks, since a directory may be full of others. */
    private static final int ENTRIES_PER_FILE = 32;

    private static final int ENTRIES_PER_PAGE = 1000;
    private static final int FIRST_FILTER = 1 << 10;
    private static final int LAST_FILTER = 1 << 22;
    private static final double FALSE_POSITIVES = 1e-9;
    private static final int BYTES_PER_ENTRY = 6;
    private static final Logger LOG = LoggerFactory.getLogger(MissingFiles.class);

    private final Warehouse warehouse;
    private final Runnable checkpoint;

    /** The files that were seen to exist. Each filter is four times the one before, so a small table takes little. */
    private final List<BloomFilter<CharSequence>> seen = new CopyOnWriteArrayList<>();

    private int room;
    private volatile boolean listingFails;

    private record Prefix(String text, int files) {}

    /** @param checkpoint runs before each request to storage, and may throw to end the search */
    MissingFiles(Warehouse warehouse, Runnable checkpoint) {
        this.warehouse = warehouse;
        this.checkpoint = checkpoint;
    }

    /** @param passedOver the failures of storage at which a file is taken to exist */
    Set<String> among(Collection<String> files, Predicate<StorageException> passedOver) {
        List<String> sought =
                files.stream().filter(this::isUnseen).sorted().distinct().toList();
        List<Prefix> prefixes = new ArrayList<>();
        // A local directory is read whole, and asking for one file there is cheap.
        findPrefixes(
                sought.stream()
                        .filter(file -> !Locations.canonical(file).startsWith("/"))
                        .toList(),
                prefixes);
        warehouse.parallel().forEach(prefixes, this::list);
        Set<String> missing = new ConcurrentSkipListSet<>();
        warehouse.parallel().forEach(sought.stream().filter(this::isUnseen).toList(), file -> {
            checkpoint.run();
            try {
                if (warehouse.lacks(file)) {
                    missing.add(file);
                } else {
                    remember(file);
                }
            } catch (StorageException e) {
                if (!passedOver.test(e)) {
                    throw e;
                }
            }
        });
        return missing;
    }

    private void findPrefixes(List<String> sorted, List<Prefix> found) {
        if (sorted.size() < FEWEST_FOR_A_LISTING) {
            return;
        }
        String shared = Strings.commonPrefix(sorted.getFirst(), sorted.getLast());
        if (sorted.size() <= MOST_FOR_A_LISTING && warehouse.contains(shared + "-")) {
            found.add(new Prefix(shared, sorted.size()));
            return;
        }
        sorted.stream()
                .filter(file -> file.length() > shared.length() && Locations.isStorable(file))
                .collect(groupingBy(file -> file.codePointAt(shared.length()), TreeMap::new, toList()))
                .values()
                .forEach(some -> findPrefixes(some, found));
    }

    private void list(Prefix prefix) {
        checkpoint.run();
        try {
            if (!listingFails && Locations.isStorable(prefix.text + "-")) {
                warehouse.list(
                        prefix.text, Math.max(ENTRIES_PER_PAGE, ENTRIES_PER_FILE * prefix.files), this::remember);
            }
        } catch (StorageException e) {
            listingFails = true;
            LOG.debug("The search goes on without listings", e);
        }
    }

    private boolean isUnseen(String file) {
        String location = Locations.canonical(file);
        return seen.stream().noneMatch(filter -> filter.mightContain(location));
    }

    /** Once the last filter is full, further files are asked for by name, since it would take missing ones for seen. */
    private synchronized void remember(String file) {
        int next = FIRST_FILTER << (2 * seen.size());
        if (room == 0 && next <= LAST_FILTER) {
            Reservation.take((long) BYTES_PER_ENTRY * next);
            seen.add(BloomFilter.create(Funnels.stringFunnel(UTF_8), next, FALSE_POSITIVES));
            room = next;
        }
        if (room > 0 && seen.getLast().put(Locations.canonical(file))) {
            room--;
        }
    }
}
