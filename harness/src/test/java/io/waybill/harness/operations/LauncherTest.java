package io.waybill.harness.operations;

import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** ./waybill in a small checkout without .git, where Maven and the JDK are scripts that say how they were called. */
class LauncherTest {
    @TempDir
    Path dir;

    private Path launcher;
    private Path source;
    private Shell shell;

    @BeforeEach
    void layOut() throws IOException {
        write("my checkout/pom.xml", "");
        write("my checkout/harness/pom.xml", "");
        source = write("my checkout/harness/src/main/A.java", "one");
        write("jdk/release", "JAVA_VERSION=\"25.0.1\"");
        write("jdk/bin/javac", "");
        write("jdk/bin/java", "printf '[%s]' \"$@\"");
        write("bin/mvn", """
                ! grep -q broken harness/src/main/A.java || exit 1
                mkdir -p harness/target/lib && touch harness/target/waybill-harness-0.jar""");
        launcher =
                Files.copy(Operator.CHECKOUT.resolve("waybill"), dir.resolve("my checkout/waybill"), COPY_ATTRIBUTES);
        shell = new Shell(dir, Map.of("JAVA_HOME", dir + "/jdk", "PATH", dir + "/bin:" + System.getenv("PATH")));
    }

    @Test
    void buildsOnlyWhenTheSourcesContentHasChanged() throws Exception {
        assertThat(shell.run(launcher, "up").err()).contains("building");
        Files.setLastModifiedTime(source, FileTime.fromMillis(System.currentTimeMillis() + 60_000));
        assertThat(shell.run(launcher, "up").err()).isEmpty();
        Files.writeString(source, "two");
        assertThat(shell.run(launcher, "up").err()).contains("building");
    }

    @Test
    void neverRunsStaleJarsAfterAFailedBuild() throws Exception {
        shell.run(launcher, "up").output();
        Files.writeString(source, "broken");
        for (int attempt = 0; attempt < 2; attempt++) {
            assertThat(shell.run(launcher, "up").error()).contains("the build failed");
        }
    }

    @Test
    void passesArgumentsOnUnchangedThroughALink() throws Exception {
        Path link = Files.createSymbolicLink(dir.resolve("link"), launcher);
        assertThat(shell.run(link, "key", "a b", "*", "$HOME").output()).endsWith("[key][a b][*][$HOME]");
    }

    private Path write(String name, String script) throws IOException {
        Path file = dir.resolve(name);
        Files.createDirectories(file.getParent());
        Files.writeString(file, "#!/bin/sh\n" + script + "\n");
        assertThat(file.toFile().setExecutable(true)).isTrue();
        return file;
    }
}
