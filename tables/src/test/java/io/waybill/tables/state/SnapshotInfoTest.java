package io.waybill.tables.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableMap;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotParser;
import org.apache.iceberg.util.JsonUtil;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class SnapshotInfoTest {
    static Stream<SnapshotInfo> snapshots() {
        String odd = IntStream.concat(IntStream.range(0, 300), IntStream.of(0x2028, 0xFFFD, 0x1F600))
                .mapToObj(Character::toString)
                .collect(joining());
        return Stream.of(
                new SnapshotInfo(1, null, 0, 0, Map.of(), "s3://b/list.avro", null, null, null, null),
                new SnapshotInfo(-7, -8L, 3, 5, Map.of("operation", "delete"), "/list", 0, null, null, null),
                new SnapshotInfo(
                        2, 1L, 9, 5, ImmutableMap.of("operation", "append", odd, odd, "", ""), odd, 4, 0L, 6L, odd));
    }

    @ParameterizedTest(name = "{index}")
    @MethodSource("snapshots")
    void icebergReadsItsJsonAndJacksonWritesTheSame(SnapshotInfo snapshot) {
        String json = new String(snapshot.json(), UTF_8);
        Snapshot read = SnapshotParser.fromJson(json);

        assertThat(SnapshotInfo.of(read)).isEqualTo(snapshot);
        assertThat(JsonUtil.parse(json, Object::toString)).isEqualTo(json);
    }
}
