package io.waybill.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class KeyTagTest {
    private static final Pattern TAG = Pattern.compile("`(.)`|The byte (\\d+)");

    private final List<Integer> tags =
            Stream.of(KeyTag.values()).map(KeyTag::value).toList();

    @Test
    void noTwoKindsOfKeyShareATag() {
        assertThat(tags).doesNotHaveDuplicates();
    }

    @Test
    void theTagsAreThoseThatTheStorageFormatLists() throws IOException {
        List<Integer> listed = Files.readAllLines(Path.of("../docs/internals/storage-format.md")).stream()
                .dropWhile(line -> !line.startsWith("| Tag | Rest of the key |"))
                .takeWhile(line -> !line.isEmpty())
                .flatMap(line ->
                        TAG.matcher(line.substring(0, line.indexOf('|', 1))).results())
                .map(tag -> tag.group(1) == null
                        ? Integer.parseInt(tag.group(2))
                        : tag.group(1).charAt(0))
                .toList();

        assertThat(tags).hasSameElementsAs(listed);
    }
}
