package io.waybill.server.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LogFilesTest {
    @Test
    void keepsTheNewestLinesInOrderInTenPrivateFiles(@TempDir Path dir) throws IOException {
        Files.writeString(dir.resolve("audit-0.jsonl"), "1000\n");
        try (LogFiles files = new LogFiles(dir, "audit", 500)) {
            IntStream.range(1001, 1205)
                    .forEach(n ->
                            files.append(Integer.toString(n).getBytes(UTF_8)).join());
        }

        List<String> lines = new ArrayList<>();
        for (int age = 9; age >= 0; age--) {
            Path file = dir.resolve("audit-" + age + ".jsonl");
            lines.addAll(Files.readAllLines(file));
            assertThat(Files.getPosixFilePermissions(file)).isEqualTo(PosixFilePermissions.fromString("rw-------"));
        }
        assertThat(lines)
                .map(Integer::parseInt)
                .isEqualTo(IntStream.range(1110, 1205).boxed().toList());
    }
}
