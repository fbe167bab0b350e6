package io.waybill.tables.cleanup;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.waybill.ledger.Edit;
import io.waybill.protocol.FileNames;
import io.waybill.tables.Refusal;
import io.waybill.tables.files.Locations;
import io.waybill.tables.files.Territory;
import io.waybill.tables.files.Warehouse;
import io.waybill.tables.state.Draft;
import io.waybill.tables.state.KnownDirectories;
import io.waybill.tables.state.Overlay;
import io.waybill.tables.state.RowKind;
import io.waybill.tables.state.TableState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a commit that brings in a file which the table has under another name, in any snapshot or as statistics. An
 * engine's expiry compares names as text, so it would delete the file with the last snapshot that has either of them.
 *
 * <p>Only the table's manifests can tell. Most tables never have them read, since names that are all {@linkplain
 * Territory#isUsualSpelling spelled as usual} cannot be each other's second names. A row marks each {@link Area} that has had
 * any other, and commits to those ask the table's {@link NameIndex}.
 */
public final class SecondNames {
    private final LoadingCache<Long, NameIndex> indexes;

    public SecondNames(Warehouse warehouse) {
        this.indexes =
                Caffeine.newBuilder().executor(Runnable::run).softValues().build(_ -> new NameIndex(warehouse));
    }

    /**
     * Checks the files that a draft brings in. Returns the marks that it adds to the draft's rows.
     *
     * @param base the draft's, whose snapshots count even if the draft expires them
     */
    public List<Edit> admit(@Nullable TableState base, Draft draft) {
        Territory territory = draft.definition().territory();
        Overlay rows = draft.lineage().rows();
        List<Edit> marks = new ArrayList<>();
        Consumer<byte[]> mark = key -> {
            if (rows.get(key) == null) {
                rows.put(key, new byte[0]);
                marks.add(new Edit.Put(key, new byte[0]));
            }
        };
        byte[] everywhere = RowKind.RESPELLED.of(draft.tableId()).pack();
        if (base != null && !territory.spellsLike(base.definition().territory())) {
            mark.accept(everywhere);
        }
        boolean isAllMarked = rows.get(everywhere) != null;
        List<String> doubtful = new ArrayList<>();
        SortedMap<String, List<String>> byDirectory = new TreeMap<>();
        for (String name : draft.restsOn()) {
            byDirectory
                    .computeIfAbsent(Locations.directoryOf(name), _ -> new ArrayList<>())
                    .add(name);
        }
        for (var names : byDirectory.entrySet()) {
            String directory = names.getKey();
            byte[] area = RowKind.RESPELLED
                    .of(draft.tableId())
                    .fixed(Area.hashOf(FileNames.identity(directory)))
                    .pack();
            if (!territory.isUsualSpelling(directory)) {
                mark.accept(area);
            }
            if (isAllMarked || rows.get(area) != null) {
                files(names.getValue().stream()).forEach(doubtful::add);
            }
        }
        if (!doubtful.isEmpty()) {
            check(base, draft, doubtful);
        }
        return marks;
    }

    private void check(@Nullable TableState base, Draft draft, List<String> doubtful) {
        Map<String, String> byIdentity = new HashMap<>();
        for (String name : doubtful) {
            requireSameInEveryStore(name, draft.definition().territory());
            byIdentity.put(FileNames.identity(name), name);
        }
        AtomicReference<@Nullable Refusal> found = new AtomicReference<>();
        Consumer<String> compare = known -> {
            String name = byIdentity.get(FileNames.identity(known));
            if (name != null && !name.equals(known)) {
                found.set(Refusal.cannotTell(
                        "%s is the file that the table has as %s. Use that name or add a copy, since an expiry would delete the file"
                                .formatted(name, known)));
            }
        };
        List<String> brought = files(draft.restsOn().stream()).toList();
        brought.forEach(compare);
        KnownDirectories used = KnownDirectories.before(draft);
        if (base != null && doubtful.stream().anyMatch(used::contain)) {
            base.looseFiles().forEach(compare);
            NameIndex index = indexes.get(base.id());
            index.search(base, draft.lineage(), doubtful, compare);
            index.advance(draft, brought);
        }
        Refusal refusal = found.get();
        if (refusal != null) {
            throw refusal;
        }
    }

    /** The index of directories would not show that such a file may be another table's. */
    private static void requireSameInEveryStore(String name, Territory own) {
        if (!FileNames.identity(name).equals(FileNames.canonical(name)) && !own.contains(name)) {
            throw Refusal.cannotTell("Stores disagree on which file " + name + " is. Put one slash after the bucket");
        }
    }

    /** A register rests on whole directories. */
    private static Stream<String> files(Stream<String> restedOn) {
        return restedOn.filter(path -> !path.endsWith("/")).map(DeletionLocks::fileOf);
    }
}
