package io.waybill.protocol;

import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/** What the catalog can find wrong with a table. Upkeep and the compaction job count by the same rules, so that their work ends a finding. */
public enum Finding {
    METADATA_LIMIT(
            "Set waybill.profile=streaming, or only waybill.history.window=200, or waybill.managed=true and a shorter history.expire.max-snapshot-age-ms"),
    SMALL_FILES("Run the compaction job, or set waybill.upkeep=true and run upkeep"),
    DELETE_FILES(SMALL_FILES.remedy),
    MANIFESTS(SMALL_FILES.remedy),
    HISTORY(METADATA_LIMIT.remedy),
    STRANDED_FILES("Set waybill.managed=true"),
    MERGE_SEEN("Set the withdrawn waybill.rebase.no-merges to false, or to true if nobody runs a MERGE any more"),
    OUTSIDE_WAREHOUSE(
            "Add the location to the nodes' warehouse setting, or register a copy with other paths in the table's place"),
    UNKNOWN(SMALL_FILES.remedy + ". Both count the files themselves");

    public static final Set<Finding> CURED_BY_COMPACTION = Set.of(SMALL_FILES, DELETE_FILES, MANIFESTS, UNKNOWN);

    /** A table property: the {@link #surplusFiles} that compaction could not merge, as in many small partitions. */
    public static final String SMALL_FILES_LEFT = "waybill.compaction.small-files-left";

    /** A table property: the delete files that compaction found not worth applying. */
    public static final String DELETE_FILES_LEFT = "waybill.compaction.delete-files-left";

    /** So many surplus data files, or delete files, are a finding. */
    public static final int FILES_THRESHOLD = 100;

    /** The catalog's own merges keep a busy table below this many surplus manifests. */
    public static final int MANIFESTS_THRESHOLD = 200;

    /** A manifest of Iceberg's default size holds at least so many, even of a wide table. */
    private static final int FILES_PER_MANIFEST = 1000;

    private static final Pattern NUMBER = Pattern.compile("-?\\d{1,18}");

    private final String remedy;

    Finding(String remedy) {
        this.remedy = remedy;
    }

    public String remedy() {
        return remedy;
    }

    /** Its name in replies, metrics and commands. */
    public String label() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }

    /** A number among properties or in a summary. Any other text counts as unset, so that it stops no ranking or job. */
    public static long number(Map<String, String> values, String name, long fallback) {
        String text = values.get(name);
        return text != null && NUMBER.matcher(text).matches() ? Long.parseLong(text) : fallback;
    }

    /** The data files beyond those that a table would have if each were of its target size. It may be negative. */
    public static long surplusFiles(long dataFiles, long bytes, long targetFileBytes) {
        return dataFiles - bytes / Math.max(1, targetFileBytes);
    }

    /** The manifests beyond those that a table's files need. */
    public static long surplusManifests(long manifests, long files) {
        return manifests - files / FILES_PER_MANIFEST;
    }
}
