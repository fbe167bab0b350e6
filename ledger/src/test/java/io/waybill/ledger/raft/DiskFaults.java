package io.waybill.ledger.raft;

import static io.waybill.ledger.raft.TestCluster.copy;
import static io.waybill.ledger.raft.TestCluster.delete;
import static java.util.stream.Collectors.toMap;

import com.google.common.collect.Streams;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;

/** What can befall a node's directory. */
final class DiskFaults {
    private DiskFaults() {}

    /** Puts another copy in its place, as from a backup of its files. */
    static void replace(Path directory, Path other) throws IOException {
        delete(directory);
        copy(other, directory);
    }

    /** Copies the disk of a running node as a crash would leave it, by trying until only its logs grew meanwhile. */
    static void snapshot(Path directory, Path snapshot) throws IOException {
        Files.createDirectories(snapshot);
        Map<File, Long> before;
        do {
            before = sizesBesideLogs(directory);
            delete(snapshot);
            Files.createDirectory(snapshot);
            for (String part : List.of("store", "raft")) {
                copy(directory.resolve(part), snapshot.resolve(part));
            }
        } while (!before.equals(sizesBesideLogs(directory)));
    }

    private static Map<File, Long> sizesBesideLogs(Path directory) {
        return Streams.stream(com.google.common.io.Files.fileTraverser().breadthFirst(directory.toFile()))
                .collect(toMap(file -> file, file -> file.getName().matches("LOG|.*\\.log") ? 0 : file.length()));
    }

    /** Flips one bit in any file of the log, the vote, the checkpoint or the store, and says where. */
    static String flipABit(Path directory, Random random) throws IOException {
        List<Path> files;
        try (Stream<Path> all = Files.walk(directory)) {
            files = all.filter(
                            file -> Files.isRegularFile(file) && file.toFile().length() > 0)
                    .filter(file -> !file.getFileName().toString().matches("LOG.*|IDENTITY"))
                    .filter(file -> directory.relativize(file).toString().matches("(raft|store)/.*"))
                    .sorted()
                    .toList();
        }
        Path file = files.get(random.nextInt(files.size()));
        byte[] content = Files.readAllBytes(file);
        int at = random.nextInt(content.length);
        content[at] ^= (byte) (1 << random.nextInt(8));
        Files.write(file, content, StandardOpenOption.WRITE);
        return "byte %d of %d in %s".formatted(at, content.length, directory.relativize(file));
    }

    /** Changes its content in place, as from a snapshot of the volume, so that it stays sealed. */
    static void rollBack(Path directory, Path snapshot) throws IOException {
        for (String part : List.of("raft", "store")) {
            if (Files.exists(directory.resolve(part))) {
                delete(directory.resolve(part));
            }
            copy(snapshot.resolve(part), directory.resolve(part));
        }
    }
}
