import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.PrintWriter;
import java.lang.management.ManagementFactory;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.platform.console.ConsoleLauncher;

/**
 * Runs test classes in turn, for {@code testing/run}. Each gets a folder with its log and its reports.
 *
 * <p>It goes on to another class only after one that passed, and only for so long. So the exit status, a crash or a hang
 * belongs to the last class that has a folder. Those that have none did not begin, and the runner gives them a new JVM.
 */
final class Batch {
    /** Takes the seconds after which it begins no class, and then each class and its folder. The first folder exists. */
    static void main(String[] arguments) throws IOException {
        long lastStartMillis = Long.parseLong(arguments[0]) * 1000;
        for (int at = 1; ; at += 2) {
            Path folder = Path.of(arguments[at + 1]);
            int status = run(arguments[at], folder);
            long uptimeMillis = ManagementFactory.getRuntimeMXBean().getUptime();
            if (status != 0 || at + 2 == arguments.length || uptimeMillis >= lastStartMillis) {
                System.exit(status);
            }
            Files.writeString(folder.resolve("ended"), uptimeMillis / 1000 + " " + cpuSeconds() + "\n");
            Path next = Files.createDirectories(Path.of(arguments[at + 3]));
            switchLog(folder.resolve("log"), next.resolve("log"));
            System.out.println("This JVM has run " + arguments[at] + " before.");
        }
    }

    private static int run(String name, Path folder) {
        var out = new PrintWriter(System.out);
        int status = ConsoleLauncher.run(
                        out,
                        out,
                        "execute",
                        "--select-class=" + name,
                        "--fail-if-no-tests",
                        "--disable-banner",
                        "--disable-ansi-colors",
                        "--reports-dir=" + folder)
                .getExitCode();
        out.flush();
        return status;
    }

    /** Moves the file that this process appends to, so that native code and thread dumps follow too. */
    private static void switchLog(Path from, Path to) throws IOException {
        Files.move(from, to);
        Files.copy(to, from);
        try (FileChannel log = FileChannel.open(to, WRITE)) {
            log.truncate(0);
        }
    }

    /** The user and the system time so far, each with that of the children that have ended. Linux counts in hundredths. */
    private static String cpuSeconds() throws IOException {
        String[] stat = Files.readString(Path.of("/proc/self/stat")).split(" ");
        return (Long.parseLong(stat[13]) + Long.parseLong(stat[15])) / 100 + " "
                + (Long.parseLong(stat[14]) + Long.parseLong(stat[16])) / 100;
    }
}
