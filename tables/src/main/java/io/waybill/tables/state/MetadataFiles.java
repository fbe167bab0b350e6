package io.waybill.tables.state;

import com.google.common.base.Strings;
import io.waybill.ledger.Packer;
import io.waybill.ledger.Rows;
import io.waybill.ledger.Unpacker;
import io.waybill.tables.Receipt;
import io.waybill.tables.Refusal;
import io.waybill.tables.files.Warehouse;
import io.waybill.tables.validity.PropertyRules;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.PushbackInputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.apache.iceberg.TableProperties;
import org.jspecify.annotations.Nullable;

/** Names metadata files so that a receipt is enough to find one again. */
public final class MetadataFiles {
    private static final int MAX_PAST_DIRECTORIES = 16;
    private static final int MAX_UNLOGGED = 128;

    /** As catalogs and Hadoop tables name them: {@code 00042-UUID.metadata.json} and {@code v42.metadata.json}. */
    private static final Pattern NUMBERED = Pattern.compile("v?0*(\\d{1,9})[-.].*");

    /**
     * Keeps the metadata log free of gaps, so that DuckDB finds the version at which its transaction began. It is off by
     * default, since each append then writes all of the table's history. Turn it on where DuckDB reads beside the
     * append endpoint. See journal/bugs/KW6-metadata-log-starts-again.md.
     */
    private static final String FULL_LOG = "waybill.full-metadata-log.enabled";

    private MetadataFiles() {}

    /** A client that deletes the files which leave the metadata log would take them all at a gap, so its table has none. */
    static boolean areWantedForEveryVersion(Definition table) {
        Map<String, String> properties = table.metadata().properties();
        return PropertyRules.isTrue(properties.get(FULL_LOG))
                || PropertyRules.isTrue(properties.get(TableProperties.METADATA_DELETE_AFTER_COMMIT_ENABLED));
    }

    /** The number in a metadata file's name, or 0. */
    public static long numberOf(String location) {
        Matcher name = NUMBERED.matcher(location.substring(location.lastIndexOf('/') + 1));
        return name.matches() ? Long.parseLong(name.group(1)) : 0;
    }

    static String location(Definition definition, long tableId, long version, long stamp) {
        return location(definition.metadataDirectory(), definition.compressesFiles(), tableId, version, stamp);
    }

    /** Where the file of a receipt's version is, if it has one, most likely place first. */
    public static List<String> candidates(Rows rows, Definition current, Receipt receipt) {
        byte[] adopted = rows.get(adoptedKey(receipt.tableId(), receipt.version()));
        if (adopted != null) {
            return read(adopted);
        }
        List<String> own = new ArrayList<>();
        rows.scan(
                movedKey(receipt.tableId(), receipt.version() + 1),
                RowKind.PAST_DIRECTORIES.of(receipt.tableId()).packEnd(),
                (_, row) -> !own.addAll(read(row)));
        // Earlier releases kept only the list.
        return Stream.concat(own.stream(), directories(rows::get, receipt.tableId(), current))
                .distinct()
                .flatMap(directory -> Stream.of(current.compressesFiles(), !current.compressesFiles())
                        .map(gzip -> location(directory, gzip, receipt.tableId(), receipt.version(), receipt.stamp())))
                .toList();
    }

    /** Where the catalog writes a table's files, and then where it did. */
    static Stream<String> directories(Function<byte[], byte @Nullable []> rows, long tableId, Definition current) {
        byte[] past = rows.apply(RowKind.PAST_DIRECTORIES.of(tableId).pack());
        return Stream.concat(Stream.of(current.metadataDirectory()), read(past).stream());
    }

    /** Whether the catalog wrote this file for this table, and not whoever registered it. */
    public static boolean isCatalogs(String location, long tableId) {
        return location.contains("-" + new UUID(tableId, 0).toString().substring(0, 19));
    }

    /** The JSON in a metadata file, compressed or not. */
    public static byte[] text(String location, byte[] file) {
        if (!isGzip(file)) {
            return file;
        }
        try (InputStream in = open(file)) {
            return Warehouse.readBounded(in, location);
        } catch (IOException e) {
            throw Refusal.badRequest("File " + location + " is not valid gzip: " + e.getMessage());
        }
    }

    /** A metadata file's JSON as a stream, decompressed if the file is gzip. */
    public static InputStream open(byte[] file) throws IOException {
        return isGzip(file) ? new GZIPInputStream(new ByteArrayInputStream(file)) : new ByteArrayInputStream(file);
    }

    /** The same for a file that is read as it is parsed. */
    public static InputStream open(InputStream file) throws IOException {
        PushbackInputStream in = new PushbackInputStream(file, 2);
        byte[] start = in.readNBytes(2);
        in.unread(start);
        return isGzip(start) ? new GZIPInputStream(in) : in;
    }

    private static boolean isGzip(byte[] file) {
        return file.length >= 2 && file[0] == 0x1F && file[1] == (byte) 0x8B;
    }

    /** The newest of the files that the metadata log would still name, had it not started again at a gap. */
    public static List<String> unlogged(Rows rows, long tableId) {
        List<String> files = new ArrayList<>();
        RowKind.UNLOGGED.forEach(rows, tableId, (_, row) -> files.addAll(read(row)));
        return files;
    }

    /** Whether a file is the newest that a table has, though later versions have landed without one. */
    public static boolean isLastBeforeAGap(Rows rows, long tableId, String file) {
        Head head = Head.read(rows, tableId);
        if (head == null || head.file() != null) {
            return false;
        }
        List<String> files = new ArrayList<>();
        ListKind.METADATA_LOG.scan(
                rows, tableId, head, 0, Long.MAX_VALUE, entry -> files.add(entry.field("metadata-file")));
        files.addAll(unlogged(rows, tableId));
        return (files.contains(file) || isCatalogs(file, tableId))
                && files.stream().allMatch(other -> numberOf(other) <= numberOf(file));
    }

    /** No file of a table's landed commits has a higher number. It is 0 if the table still has the file that it was registered with. */
    public static long highestNumberWritten(Rows rows, long tableId) {
        Head head = Head.read(rows, tableId);
        if (head == null) {
            return 0;
        }
        String last = head.file();
        return last == null ? head.version() : isCatalogs(last, tableId) ? numberOf(last) : 0;
    }

    /** Whether a file is of a commit that was to end a table's history, and failed or was undone by a restore. */
    public static boolean isPastTheEnd(Head head, long tableId, String file) {
        String last = head.file();
        return isCatalogs(file, tableId)
                && !file.contains(new UUID(tableId, head.stamp()).toString())
                && numberOf(file) >= Math.max(head.version(), last == null ? 0 : numberOf(last));
    }

    static void rememberUnlogged(Overlay rows, long tableId, Entry logged) {
        String file = logged.field("metadata-file");
        // A gap's mark takes the number of its first version, which has no file.
        long number = LogGaps.isMark(file) ? Entry.versionOf(logged.ordinal()) - 1 : numberOf(file);
        rows.put(
                RowKind.UNLOGGED.of(tableId).number(number % MAX_UNLOGGED).pack(),
                new Packer().text(file).pack());
    }

    static void rememberAdopted(Overlay rows, long tableId, long version, String file) {
        rows.put(adoptedKey(tableId, version), new Packer().text(file).pack());
    }

    private static byte[] adoptedKey(long tableId, long version) {
        return RowKind.ADOPTED.of(tableId).number(version).pack();
    }

    private static byte[] movedKey(long tableId, long version) {
        return RowKind.PAST_DIRECTORIES.of(tableId).fixed(version).pack();
    }

    /** @param version the first that is in another directory */
    static void rememberDirectory(Overlay rows, long tableId, long version, String directory) {
        rows.put(movedKey(tableId, version), new Packer().text(directory).pack());
        byte[] key = RowKind.PAST_DIRECTORIES.of(tableId).pack();
        Packer out = new Packer().text(directory);
        read(rows.get(key)).stream()
                .filter(past -> !past.equals(directory))
                .limit(MAX_PAST_DIRECTORIES - 1)
                .forEach(out::text);
        rows.put(key, out.pack());
    }

    private static List<String> read(byte @Nullable [] row) {
        return row == null ? List.of() : new Unpacker(row).untilEnd(Unpacker::text);
    }

    static String location(String directory, boolean gzip, long tableId, long version, long stamp) {
        return directory + "/" + Strings.padStart(Long.toString(version), 5, '0') + "-" + new UUID(tableId, stamp)
                + (gzip ? ".gz" : "") + ".metadata.json";
    }
}
