package io.waybill.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ArchiveLocationTest {
    @TempDir
    Path dir;

    @Test
    void aLocalOpenClusterArchivesAnHourInItsWarehouse() {
        assertArchives(Map.of(), "lake", Duration.ofHours(1));
    }

    @Test
    void aNamedLocationHoldsADay() {
        assertArchives(Map.of("archive.location", dir.resolve("safe").toString()), "safe", Duration.ofDays(1));
    }

    @ParameterizedTest
    @CsvSource({"auth.admin-secret, secret", "members, n1=192.0.2.1:8181:8182", "archive.location, off"})
    void noOtherClusterPutsItsLogWhereEnginesCanRead(String key, String value) {
        try (ArchiveLocation location = open(Map.of(key, value))) {
            assertThat(location.config()).isNull();
        }
    }

    @Test
    void wrongSettingsAreRefused() {
        assertThatThrownBy(() -> open(Map.of("archive.location", "relative"))).hasMessageContaining("archive.location");
        assertThatThrownBy(() -> open(Map.of("archive.retention", "5s"))).hasMessageContaining("at least 1m");
    }

    private void assertArchives(Map<String, String> settings, String folder, Duration retention) {
        try (ArchiveLocation location = open(settings)) {
            assertThat(location.config().storage().list("log/")).isEmpty();
            location.config().storage().write("log/piece", new byte[1]);
            assertThat(location.config().storage().list("log/")).containsExactly("log/piece");
            assertThat(dir.resolve(folder + "/_waybill/archive/log/piece")).exists();
            assertThat(location.config().retention()).isEqualTo(retention);
        }
    }

    private ArchiveLocation open(Map<String, String> settings) {
        Map<String, String> all = new HashMap<>(Map.of(
                "node.id",
                "n1",
                "members",
                "n1=127.0.0.1:8181:8182",
                "data.dir",
                dir.resolve("data").toString(),
                "warehouse",
                dir.resolve("lake").toString()));
        all.putAll(settings);
        return new ArchiveLocation(new NodeConfig(all));
    }
}
