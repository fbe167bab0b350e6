package io.waybill.ledger.raft.archive;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.waybill.ledger.Unpacker;
import io.waybill.ledger.raft.MarkStore;
import io.waybill.ledger.raft.archive.Piece.Checkpoint;
import io.waybill.ledger.raft.archive.Piece.Segment;
import io.waybill.ledger.raft.flow.PackedRounds;
import io.waybill.ledger.raft.guard.Marks;
import io.waybill.ledger.store.Entry;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;

/**
 * One cluster's folder of the archive. Each object ends with its format and a checksum that covers its name too, so one
 * that was cut, changed or put in another's place is refused. All calls may block, and throw if storage fails.
 */
record Archive(MarkStore storage, String cluster) {

    private static final String CLUSTERS = "clusters/";
    private static final String PARENT = "../";
    private static final int FOLDERS_AT_ONCE = 32;
    private static final byte FORMAT = 1;
    private static final int TRAILER_BYTES = 1 + Integer.BYTES;

    /** Every cluster that has shipped to a location. */
    static List<Archive> allIn(MarkStore storage) {
        return storage.list(CLUSTERS).stream()
                .map(name -> name.substring(CLUSTERS.length()))
                .filter(cluster -> cluster.matches("\\p{XDigit}{16}"))
                .map(cluster -> new Archive(storage, cluster))
                .toList();
    }

    boolean isRegistered() {
        return storage.read(CLUSTERS + cluster) != null;
    }

    void register() {
        storage.write(CLUSTERS + cluster, new byte[0]);
    }

    void unregister() {
        storage.delete(CLUSTERS + cluster);
    }

    List<Checkpoint> checkpoints() {
        return pieces(Checkpoint.FOLDER, Checkpoint::parse);
    }

    List<Segment> segments() {
        return pieces(Segment.FOLDER, Segment::parse);
    }

    /**
     * The segments from the folder of one index on. A day has too many for one listing, whose pages come in turn. No folder of
     * a whole log is empty, so it stops at a long row of empty ones that lies past the furthest index that is known.
     */
    List<Segment> segmentsFrom(long index, long furthestKnown) {
        List<Segment> all = new ArrayList<>();
        for (long folder = Segment.folderOf(index); ; folder += FOLDERS_AT_ONCE) {
            int before = all.size();
            Marks.atOnce(LongStream.range(folder, folder + FOLDERS_AT_ONCE).boxed(), this::segmentsIn)
                    .forEach(all::addAll);
            if (all.size() == before && folder > Segment.folderOf(furthestKnown)) {
                return all.stream().sorted(Piece.IN_ORDER).toList();
            }
        }
    }

    List<Segment> segmentsIn(long folder) {
        return pieces(Segment.FOLDER + folder + "/", Segment::parse);
    }

    /** The segments that end after one index, and at or before another. */
    List<Segment> segmentsBetween(long after, long last) {
        return LongStream.rangeClosed(Segment.folderOf(after), Segment.folderOf(last))
                .boxed()
                .flatMap(folder -> segmentsIn(folder).stream())
                .filter(it -> it.last().getIndex() > after && it.last().getIndex() <= last)
                .toList();
    }

    List<List<Entry>> roundsOf(Segment segment) {
        List<List<Entry>> rounds = new ArrayList<>();
        long index = segment.after().getIndex();
        for (byte[] round : new Unpacker(read(segment.name())).untilEnd(Unpacker::bytes)) {
            index++;
            if (round.length > 0) {
                rounds.add(PackedRounds.commands(index, round));
            }
        }
        checkState(index == segment.last().getIndex(), "%s ends with entry %s", path(segment.name()), index);
        return rounds;
    }

    List<StoredFile> filesOf(Checkpoint checkpoint) {
        return new Unpacker(read(checkpoint.name())).untilEnd(StoredFile::unpack);
    }

    /** A replica may get a checkpoint's manifest before its files. */
    boolean hasAllOf(Checkpoint checkpoint) {
        List<StoredFile> files = filesOf(checkpoint);
        Set<String> chunks = chunksBeside(files);
        return files.stream().allMatch(file -> isAmong(file, chunks));
    }

    /** The paths of all that the folders of some files hold. */
    Set<String> chunksBeside(List<StoredFile> files) {
        return files.stream()
                .map(file -> path(file.folder()))
                .distinct()
                .gather(Gatherers.mapConcurrent(FOLDERS_AT_ONCE, storage::list))
                .flatMap(List::stream)
                .collect(Collectors.toSet());
    }

    boolean isAmong(StoredFile file, Set<String> chunks) {
        return file.chunks().stream().map(this::path).allMatch(chunks::contains);
    }

    List<String> list(String folder) {
        return storage.list(path(folder)).stream()
                .map(name -> name.substring(path("").length()))
                .toList();
    }

    void write(String name, byte[] content) {
        ByteBuffer object = ByteBuffer.allocate(content.length + TRAILER_BYTES);
        object.put(content).put(FORMAT).putInt(checksum(name, object.array()));
        storage.write(path(name), object.array());
    }

    /** @throws DamagedArchiveException if the object is missing, or is not what was written */
    ByteBuffer read(String name) {
        byte[] object = storage.read(path(name));
        if (object == null) {
            throw new DamagedArchiveException("The archive lacks " + path(name));
        }
        int length = object.length - TRAILER_BYTES;
        if (length < 0 || ByteBuffer.wrap(object).getInt(length + 1) != checksum(name, object)) {
            throw new DamagedArchiveException("The archive's " + path(name) + " is damaged: its checksum is wrong");
        }
        checkState(
                object[length] == FORMAT,
                "The archive's %s has format %s, but this version reads only %s",
                path(name),
                object[length],
                FORMAT);
        return ByteBuffer.wrap(object, 0, length);
    }

    void delete(String name) {
        storage.delete(path(name));
    }

    String path(String name) {
        return isElsewhere(name) ? name.substring(PARENT.length()) : cluster + "/" + name;
    }

    /** What another cluster calls something of this one's. */
    String nameFromElsewhere(String name) {
        return PARENT + path(name);
    }

    static boolean isElsewhere(String name) {
        return name.startsWith(PARENT);
    }

    private <T extends Piece> List<T> pieces(String folder, Function<String, Optional<T>> parser) {
        return list(folder).stream()
                .map(parser)
                .flatMap(Optional::stream)
                .sorted(Piece.IN_ORDER)
                .toList();
    }

    private int checksum(String name, byte[] object) {
        CRC32C checksum = new CRC32C();
        checksum.update(path(name).getBytes(UTF_8));
        checksum.update(object, 0, object.length - Integer.BYTES);
        return (int) checksum.getValue();
    }
}
