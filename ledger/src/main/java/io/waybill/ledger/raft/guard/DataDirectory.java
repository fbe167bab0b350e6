package io.waybill.ledger.raft.guard;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import com.alipay.sofa.jraft.util.Utils;
import com.google.common.io.MoreFiles;
import io.waybill.ledger.raft.Member;
import io.waybill.ledger.raft.net.Frame;
import io.waybill.ledger.store.OwnerOnly;
import java.io.IOException;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import java.util.Properties;

/**
 * A node's directory, and the file that says whose it is.
 *
 * <p>A sealed directory has, at some time, held everything that its node had acknowledged. The seal names the inode and
 * the birth time of a file in it, so a copy of the directory is not sealed.
 */
public final class DataDirectory implements AutoCloseable {
    /** The cluster of a node that has not found one yet. */
    public static final long NONE = Frame.NO_CLUSTER;

    private static final String IDENTITY = "identity";

    private static final String FORMAT = "2";

    private final Path root;
    private final Member self;
    private final FileChannel lock;
    private volatile long cluster;
    private volatile boolean sealed;
    private boolean copy;

    private DataDirectory(Path root, Member self) {
        this.root = root;
        this.self = self;
        try {
            if (MoreFiles.listFiles(Files.createDirectories(root)).isEmpty()
                    && Files.getOwner(root).getName().equals(System.getProperty("user.name"))) {
                OwnerOnly.restrict(root);
            }
            lock = FileChannel.open(anchor(), CREATE, WRITE);
        } catch (IOException e) {
            throw failure(e);
        }
    }

    public static DataDirectory open(Path root, Member self) {
        DataDirectory directory = new DataDirectory(root, self);
        try {
            checkState(directory.lock.tryLock() != null, "%s is in use by another process", root);
            if (Files.exists(directory.identity())) {
                directory.load();
            }
            return directory;
        } catch (IOException e) {
            directory.close();
            throw directory.failure(e);
        } catch (RuntimeException e) {
            directory.close();
            throw e;
        }
    }

    public static long newCluster() {
        return new SecureRandom().nextLong(1, Long.MAX_VALUE);
    }

    /** A drill is known by its id, which reaches all of its nodes and none of its backups. */
    public static long newDrill() {
        return -newCluster();
    }

    public boolean isDrill() {
        return cluster < 0;
    }

    public static String name(long cluster) {
        return HexFormat.of().toHexDigits(cluster);
    }

    public Path store() {
        return root.resolve("store");
    }

    public Path raft() {
        return root.resolve("raft");
    }

    public long cluster() {
        return cluster;
    }

    boolean isSealed() {
        return sealed;
    }

    /** Whether the directory was sealed somewhere else, and not yet here. */
    public boolean isCopy() {
        return copy && !sealed;
    }

    /** Moves the store and the log out of the way, so that the node starts empty, in the same cluster. */
    public Path setAside() {
        try {
            Path aside = Files.createTempDirectory(root, "damaged-");
            for (Path part : List.of(store(), raft())) {
                if (Files.exists(part)) {
                    Files.move(part, aside.resolve(part.getFileName()));
                }
            }
            copy = false;
            save(cluster, false);
            return aside;
        } catch (IOException e) {
            throw failure(e);
        }
    }

    public void join(long id) {
        save(id, false);
    }

    void seal(boolean value) {
        if (value != sealed) {
            save(cluster, value);
        }
    }

    @Override
    public void close() {
        try {
            lock.close();
        } catch (IOException e) {
            throw failure(e);
        }
    }

    private void load() throws IOException {
        Properties saved = new Properties();
        try (Reader reader = Files.newBufferedReader(identity())) {
            saved.load(reader);
        }
        String format = saved.getProperty("format");
        checkState(FORMAT.equals(format), "%s has format %s, but this version reads only %s", root, format, FORMAT);
        String member = saved.getProperty("member");
        checkState(self.toString().equals(member), "%s belongs to node %s, but this is node %s", root, member, self);
        String id = saved.getProperty("cluster", "");
        checkState(id.matches("[0-9a-f]{16}"), "%s is damaged: it names no cluster", identity());
        cluster = HexFormat.fromHexDigitsToLong(id);
        String seal = saved.getProperty("seal", "");
        sealed = seal.equals(fingerprint());
        copy = !sealed && !seal.isEmpty();
    }

    private void save(long id, boolean withSeal) {
        try {
            String text = "format=%s\nmember=%s\ncluster=%s\nseal=%s\n"
                    .formatted(FORMAT, self, name(id), withSeal ? fingerprint() : "");
            Path next = Files.writeString(root.resolve("identity.next"), text, CREATE, TRUNCATE_EXISTING, WRITE, SYNC);
            Utils.atomicMoveFile(next.toFile(), identity().toFile(), true);
        } catch (IOException e) {
            throw failure(e);
        }
        cluster = id;
        sealed = withSeal;
    }

    private String fingerprint() throws IOException {
        return Files.getAttribute(anchor(), "unix:ino") + "/" + Files.getAttribute(anchor(), "creationTime");
    }

    private UncheckedIOException failure(IOException cause) {
        return new UncheckedIOException("Cannot use the data directory " + root + ": " + cause, cause);
    }

    /** Whether a node has run on this directory, or been restored into it. */
    public static boolean wasUsed(Path root) {
        return Files.exists(root.resolve(IDENTITY));
    }

    private Path identity() {
        return root.resolve(IDENTITY);
    }

    private Path anchor() {
        return root.resolve("anchor");
    }
}
