package io.waybill.harness;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Every relative link in the project's Markdown leads to a file, and its anchor to one of that file's headings. */
class DocumentLinksTest {
    private static final Pattern CODE_BLOCK = Pattern.compile("(?ms)^ *```.*?^ *```");
    private static final Pattern CODE_SPAN = Pattern.compile("`[^`\n]*`");
    private static final Pattern RELATIVE_LINK = Pattern.compile("]\\((?!\\w+:)(([^)#\\s]*)(?:#([^)\\s]*))?)\\)");
    private static final Pattern HEADING = Pattern.compile("(?m)^#+ +(.*)");

    @Test
    void everyLinkLeadsToAFileAndAHeading() throws IOException {
        List<Path> pages = ProjectFiles.named(".*\\.md");
        List<String> broken = new ArrayList<>();
        for (Path page : pages) {
            brokenLinks(page).forEach(link -> broken.add(page + ": " + link));
        }

        assertThat(pages).contains(Path.of("../README.md"), Path.of("../docs/concepts/commits.md"));
        assertThat(broken).isEmpty();
    }

    @Test
    void aMissingFileOrHeadingIsReported(@TempDir Path dir) throws IOException {
        Path page = Files.writeString(dir.resolve("page.md"), """
                # The ledger's `time`, 1.10
                ## Twice
                ## Twice
                ```sh
                # Comment [a](in-a-block.md)
                ```
                [a](#the-ledgers-time-110) [b](page.md#twice-1) [c](https://example.com/x) `[d](in-a-span.md)`
                [e](gone.md) [f](page.md#twice-2) [g](#comment)
                """);

        assertThat(brokenLinks(page)).containsExactly("gone.md", "page.md#twice-2", "#comment");
    }

    private static List<String> brokenLinks(Path page) throws IOException {
        List<String> broken = new ArrayList<>();
        Matcher link = RELATIVE_LINK.matcher(CODE_SPAN.matcher(prose(page)).replaceAll(""));
        while (link.find()) {
            Path target = link.group(2).isEmpty() ? page : page.resolveSibling(link.group(2));
            String anchor = link.group(3);
            if (!Files.exists(target) || (anchor != null && !anchors(target).contains(anchor))) {
                broken.add(link.group(1));
            }
        }
        return broken;
    }

    /** The anchors that GitHub gives a page's headings. It numbers those that repeat. */
    private static Set<String> anchors(Path page) throws IOException {
        Set<String> anchors = new HashSet<>();
        Matcher heading = HEADING.matcher(prose(page));
        while (heading.find()) {
            String slug = heading.group(1)
                    .toLowerCase(Locale.ROOT)
                    .replaceAll("(?U)[^\\w -]", "")
                    .replace(' ', '-');
            String anchor = slug;
            for (int repeat = 1; !anchors.add(anchor); repeat++) {
                anchor = slug + "-" + repeat;
            }
        }
        return anchors;
    }

    private static String prose(Path page) throws IOException {
        return CODE_BLOCK.matcher(Files.readString(page)).replaceAll("");
    }
}
