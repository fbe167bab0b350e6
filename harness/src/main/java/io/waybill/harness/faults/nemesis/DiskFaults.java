package io.waybill.harness.faults.nemesis;

import io.waybill.cli.Await;
import io.waybill.cli.Failure;
import io.waybill.cli.LocalService;
import io.waybill.harness.http.Message;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/** Disks that forget, fill up or go bad. */
final class DiskFaults {
    /** What a node comes back with in place of its own disk. */
    enum Loss {
        EMPTY,
        STOPPED_COPY,
        LIVE_COPY,
        /** The old bytes in the same files, as after a volume snapshot is restored. Nothing on it shows that it is old. */
        ROLLBACK
    }

    private DiskFaults() {}

    static void forget(Stage stage, Loss loss) {
        LocalService node = stage.victim();
        copyDisk(stage, node, loss);
        stage.linger();
        comeBack(node, loss);
    }

    /**
     * A bare majority acknowledges commits. Then one of it forgets them, and finds itself alone with the nodes that
     * never had them. Together they are a majority too, which must not go on.
     */
    static void forgetAsOnlyWitness(Stage stage, Loss loss) {
        List<LocalService> lagging = stage.minority();
        List<LocalService> others = stage.except(lagging);
        LocalService witness = others.remove(stage.random.nextInt(others.size()));
        copyDisk(stage, witness, loss);
        stage.split(lagging);
        stage.awaitCommit(witness);
        stage.linger(2500, 3500);
        witness.kill();
        stage.split(others);
        comeBack(witness, loss);
        awaitListening(stage, witness);
        stage.withoutMajority(others, () -> stage.linger(4000, 5000));
        stage.heal();
    }

    /**
     * The power fails, and all disks but one go back to just before a commit. Those return first, and must not go on. They
     * then get their newest bytes back, since a cluster whose marks show such a loss waits for an operator.
     */
    static void loseAMoment(Stage stage) {
        LocalService holder = stage.victim();
        List<LocalService> forgetful = stage.except(List.of(holder));
        forgetful.parallelStream().forEach(node -> {
            node.pause();
            run("cp", "-R", node.data(), copyOf(node));
            node.resume();
        });
        stage.awaitCommit(holder);
        stage.voters.parallelStream().forEach(LocalService::kill);
        for (LocalService node : forgetful) {
            run("cp", "-R", node.data(), node.data() + ".newest");
            comeBack(node, Loss.ROLLBACK);
        }
        forgetful.forEach(node -> awaitListening(stage, node));
        stage.withoutMajority(forgetful, () -> stage.linger(4000, 5000));
        forgetful.forEach(LocalService::kill);
        for (LocalService node : forgetful) {
            run("mv", node.data() + ".newest", copyOf(node));
            comeBack(node, Loss.ROLLBACK);
        }
        holder.start();
    }

    /** A limit on file size makes writes fail as on a full disk, and needs no privileges. It spares the node's output. */
    static void fill(Stage stage) {
        LocalService node = stage.victim();
        long limit = node.process().log().toFile().length() + 32_768;
        run("prlimit", "--pid", node.process().pid(), "--fsize=" + limit);
        if (!Await.until(Duration.ofSeconds(60), () -> !node.isRunning())) {
            throw new Failure(
                    node + " did not halt on a full disk." + node.process().logTail());
        }
        node.start();
    }

    /** The node may halt or mend itself, as long as it serves nothing wrong. Then it gets a new disk. */
    static void corrupt(Stage stage) {
        LocalService node = stage.victim();
        node.kill();
        filesOf(node).stream()
                .filter(file -> Files.isRegularFile(file) && stage.random.nextInt(3) == 0)
                .forEach(file -> flipByte(file, stage.random.nextDouble()));
        node.start();
        Await.until(Duration.ofSeconds(20), () -> !node.isRunning() || node.isReady());
        stage.linger();
        comeBack(node, Loss.EMPTY);
    }

    private static void awaitListening(Stage stage, LocalService node) {
        stage.require(
                node,
                "listen",
                () -> stage.network
                                .send(node.uri(), Message.of("GET", "/readyz"))
                                .status()
                        != 0);
    }

    private static void flipByte(Path path, double where) {
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
            long position = (long) (where * file.length());
            file.seek(position);
            int old = file.read();
            file.seek(position);
            file.write(~old);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void copyDisk(Stage stage, LocalService node, Loss loss) {
        if (loss == Loss.STOPPED_COPY || loss == Loss.ROLLBACK) {
            node.stop();
        }
        if (loss != Loss.EMPTY) {
            run("cp", "-R", node.data(), copyOf(node));
        }
        node.start();
        stage.awaitRecovery();
    }

    private static void comeBack(LocalService node, Loss loss) {
        if (loss == Loss.ROLLBACK) {
            node.kill();
            filesOf(node).stream()
                    .filter(file ->
                            !Files.exists(copyOf(node).resolve(node.data().relativize(file))))
                    .forEach(file -> run("rm", "-rf", file));
        } else {
            node.wipe();
        }
        if (loss != Loss.EMPTY) {
            run("cp", "-R", copyOf(node) + "/.", node.data());
            run("rm", "-rf", copyOf(node));
        }
        node.start();
    }

    private static Path copyOf(LocalService node) {
        return Path.of(node.data() + ".old");
    }

    private static List<Path> filesOf(LocalService node) {
        try (Stream<Path> files = Files.walk(node.data())) {
            return files.sorted().toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The exit status is ignored, since files vanish from under a live copy. */
    private static void run(Object... command) {
        try {
            new ProcessBuilder(Stream.of(command).map(String::valueOf).toList())
                    .start()
                    .onExit()
                    .join();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
