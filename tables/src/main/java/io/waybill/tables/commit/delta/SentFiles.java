package io.waybill.tables.commit.delta;

import io.waybill.tables.Refusal;
import io.waybill.tables.manifest.AvroFile;
import io.waybill.tables.manifest.FileEntry;
import io.waybill.tables.manifest.Manifest;
import io.waybill.tables.manifest.Manifests;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The manifests that a writer wrote for a request. Each is read once, however many attempts and checks need it. */
public final class SentFiles {
    /** Spark's imports, such as add_files, delete their manifests whenever the commit throws, even if it has landed. */
    private static final Pattern SPARK_IMPORT = Pattern.compile("/stage-\\d+-task-\\d+-manifest[^/]*$");

    private final Manifests manifests;
    private final Map<Manifest, Contents> read = new ConcurrentHashMap<>();

    private final GuessedManifests guesses;
    private final boolean areTransient;

    /**
     * @param manifest its entry in the list, {@linkplain Manifest#measured measured}
     * @param isTransient whether its writer may delete it though the commit lands
     */
    public record Contents(Manifest manifest, AvroFile file, List<FileEntry> entries, boolean isTransient) {}

    public SentFiles(Manifests manifests) {
        this(manifests, false);
    }

    SentFiles(Manifests manifests, boolean areTransient) {
        this.manifests = manifests;
        this.guesses = new GuessedManifests(manifests);
        this.areTransient = areTransient;
    }

    GuessedManifests guesses() {
        return guesses;
    }

    boolean areTransient() {
        return areTransient;
    }

    public List<Contents> read(List<Manifest> list) {
        return manifests.warehouse().parallel().map(list, this::read);
    }

    /** The entries of those of the manifests that exist and can be read. */
    public List<FileEntry> readableEntries(List<Manifest> list) {
        return manifests
                .warehouse()
                .parallel()
                .map(list.stream().distinct().toList(), it -> Refusal.orNone(() -> read(it).entries))
                .stream()
                .flatMap(List::stream)
                .toList();
    }

    Stream<FileEntry> entriesRead() {
        return read.values().stream().flatMap(contents -> contents.entries.stream());
    }

    private Contents read(Manifest manifest) {
        Contents contents = read.get(manifest);
        if (contents == null) {
            AvroFile file = guesses.fetch(manifest.path());
            List<FileEntry> entries = FileEntry.readAll(manifest, file);
            contents = new Contents(
                    manifest.measured(entries, file.stored().length()),
                    file,
                    entries,
                    areTransient
                            || (manifest.path().contains("/stage-")
                                    && SPARK_IMPORT.matcher(manifest.path()).find()));
            read.put(manifest, contents);
        }
        return contents;
    }
}
