package io.waybill.storage;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.iceberg.io.FileInfo;
import org.jspecify.annotations.Nullable;

/** Files in a directory that every node and engine can reach. A closed file survives a loss of power. */
public final class LocalFileIO extends WholeFileIO {
    private static final long serialVersionUID = 1;
    private static final Pattern SCHEME = Pattern.compile("^file:(//(?=/))?");
    private static final Pattern DRAFT = Pattern.compile("\\.[-\\p{XDigit}]{36}\\.tmp");

    private transient volatile @Nullable List<Volume> volumes;
    private transient volatile @Nullable Path fence;

    /**
     * From now on, fails for these directories whenever their volumes are away.
     *
     * @param memory a directory on this node's own disk
     */
    public void requireMounted(List<String> warehouses, Path memory) {
        warehouses.forEach(warehouse -> Volume.sealed(pathOf(warehouse), memory).ifPresent(this::require));
    }

    /** Whether a node or the operator has left the file that {@link #requireMounted} goes by. */
    public boolean isMarkedAsMounted(String warehouse) {
        return Files.exists(Volume.mountedAt(pathOf(warehouse)).seal());
    }

    /** From now on, also fails for a directory whenever it lacks this seal. */
    public void requireSeal(String warehouse, String name) {
        require(new Volume(pathOf(warehouse).normalize(), name));
    }

    /** From now on, fails for any file that a symbolic link leads to outside this directory, whose own path has none. */
    public void confineTo(String directory) {
        fence = pathOf(directory);
    }

    private synchronized void require(Volume volume) {
        volumes =
                Stream.concat(volumes().stream(), Stream.of(volume)).distinct().toList();
    }

    public void writeSeal(String warehouse, String name) {
        String seal = new Volume(pathOf(warehouse), name).seal().toString();
        try {
            write(seal, List.of());
        } catch (IOException e) {
            throw failure("write", seal, e);
        }
    }

    private List<Volume> volumes() {
        return Objects.requireNonNullElse(volumes, List.of());
    }

    static boolean handles(String location) {
        String path = SCHEME.matcher(location).replaceFirst("");
        return path.startsWith("/") && !path.startsWith("//");
    }

    @Override
    protected @Nullable Part read(String location, long from, int length) throws IOException {
        if (sizeOf(location).isEmpty()) {
            return null;
        }
        try (FileChannel file = FileChannel.open(pathOf(location))) {
            return new Part(Channels.newInputStream(file.position(from)).readNBytes(length), file.size());
        } catch (NoSuchFileException e) {
            mounted(location);
            return null;
        }
    }

    @Override
    protected OptionalLong sizeOf(String location) throws IOException {
        try {
            BasicFileAttributes file = Files.readAttributes(mounted(location), BasicFileAttributes.class);
            return file.isRegularFile() ? OptionalLong.of(file.size()) : OptionalLong.empty();
        } catch (NoSuchFileException e) {
            mounted(location);
            return OptionalLong.empty();
        }
    }

    @Override
    protected void write(String location, List<byte[]> blocks) throws IOException {
        store(mounted(location), blocks);
        mounted(location);
    }

    static void store(Path file, List<byte[]> blocks) throws IOException {
        Path directory = Files.createDirectories(Objects.requireNonNull(file.getParent(), file::toString));
        Path draft = directory.resolve("." + UUID.randomUUID() + ".tmp");
        try {
            try (FileChannel out = FileChannel.open(draft, CREATE_NEW, WRITE)) {
                for (byte[] block : blocks) {
                    Channels.newOutputStream(out).write(block);
                }
                out.force(true);
            }
            Files.move(draft, file, ATOMIC_MOVE);
        } finally {
            Files.deleteIfExists(draft);
        }
        // Any ancestor may have just been made, by another writer too. Syncing a clean one costs little.
        for (Path made = directory; made != null && Files.isWritable(made); made = made.getParent()) {
            try (FileChannel listing = FileChannel.open(made)) {
                listing.force(true);
            }
        }
    }

    @Override
    protected void delete(String location) throws IOException {
        Files.deleteIfExists(mounted(location));
    }

    /** The prefix is a directory, as in Iceberg's HadoopFileIO. Links are not followed, and drafts are left out. */
    @Override
    public Iterable<FileInfo> listPrefix(String prefix) {
        Path root = pathOf(prefix);
        String base = prefix.endsWith("/") ? prefix : prefix + "/";
        List<FileInfo> found = new ArrayList<>();
        try {
            Files.walkFileTree(mounted(prefix), new SimpleFileVisitor<>() {
                @Override
                public FileVisitResult visitFile(Path file, BasicFileAttributes about) {
                    String location = file.equals(root) ? prefix : base + root.relativize(file);
                    if (!DRAFT.matcher(String.valueOf(file.getFileName())).matches()) {
                        found.add(new FileInfo(
                                location, about.size(), about.lastModifiedTime().toMillis()));
                    }
                    return FileVisitResult.CONTINUE;
                }

                @Override
                public FileVisitResult visitFileFailed(Path file, IOException failure) throws IOException {
                    return failure instanceof NoSuchFileException
                            ? FileVisitResult.CONTINUE
                            : super.visitFileFailed(file, failure);
                }
            });
        } catch (IOException e) {
            throw failure("list", prefix, e);
        }
        return found;
    }

    /** Asked both before and after whatever would mislead if the volume went away in between. */
    private Path mounted(String location) throws IOException {
        Path file = pathOf(location);
        for (Volume volume : volumes()) {
            volume.requireMountedFor(file);
        }
        Path directory = fence;
        if (directory != null && !nearestThatExists(file).toRealPath().startsWith(directory)) {
            throw new IOException("A symbolic link leads it out of " + directory);
        }
        return file;
    }

    private static Path nearestThatExists(Path file) {
        Path parent = file.getParent();
        return parent == null || Files.exists(file) ? file : nearestThatExists(parent);
    }

    private static Path pathOf(String location) {
        if (!handles(location)) {
            throw new IllegalArgumentException(location + " is not an absolute path on this machine");
        }
        return Path.of(SCHEME.matcher(location).replaceFirst(""));
    }
}
