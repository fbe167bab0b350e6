package io.waybill.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OwnCoresTest {
    @TempDir
    Path proc;

    @Test
    void countsOnlyTheCoresOnWhichItMayRun() throws IOException {
        OwnCores cores = new OwnCores(proc);
        show("0,2-3", 0, 0, 0, 0, 0);
        assertThat(cores.load()).isZero();

        show("0,2-3", 100, 100, 0, 50, 75);
        assertThat(cores.load()).isEqualTo(0.75);
    }

    @Test
    void beginsAgainWhenItIsMoved() throws IOException {
        OwnCores cores = new OwnCores(proc);
        show("0", 100, 0, 100);
        var _ = cores.load();

        show("1", 200, 0, 200);
        assertThat(cores.load()).isZero();
        show("1", 300, 0, 300);
        assertThat(cores.load()).isEqualTo(1);
    }

    @Test
    void tellsWhatPartOfTheLoadTheHostHasTaken() throws IOException {
        OwnCores cores = new OwnCores(proc);
        show("0", 0, 0);
        var _ = cores.load();

        Files.writeString(proc.resolve("stat"), "cpu0 30 0 0 50 0 0 0 20 0 0\n");

        assertThat(cores.load()).isEqualTo(0.5);
        assertThat(cores.stolen()).isEqualTo(0.4);
    }

    @Test
    void knowsNothingOnAnotherSystem() {
        assertThat(new OwnCores(proc).load()).isZero();
    }

    private void show(String allowed, int ticks, int... busy) throws IOException {
        Files.writeString(
                Files.createDirectories(proc.resolve("thread-self")).resolve("status"),
                "Name:\tbatching\nCpus_allowed:\tf\nCpus_allowed_list:\t" + allowed + "\n");
        StringBuilder stat = new StringBuilder("cpu  1 1 1 1 1 1 1 1 1 1\n");
        for (int core = 0; core < busy.length; core++) {
            stat.append("cpu%d %d 0 0 %d 0 0 0 0 %2$d 0\n".formatted(core, busy[core], ticks - busy[core]));
        }
        Files.writeString(proc.resolve("stat"), stat.append("intr 5 0 0\n"));
    }
}
