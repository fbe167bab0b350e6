package io.waybill.client.compaction;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Pattern;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.jspecify.annotations.Nullable;

/**
 * The job's command line.
 *
 * @param pause between passes over the ranking, or zero for a single pass
 * @param toSort a table to visit instead of the ranking, and whose files are all to be put in its order
 */
record Options(
        String catalog,
        Namespace namespace,
        Duration time,
        long bytes,
        Duration pause,
        @Nullable TableIdentifier toSort) {
    private static final String USAGE =
            "Options: [--catalog waybill] [--namespace NAME] [--minutes 30] [--gigabytes 100] [--repeat-seconds N] [--sort TABLE]";
    private static final Pattern LEVEL = Pattern.compile("(?:\\\\.|[^.\\\\])++", Pattern.DOTALL);
    private static final Pattern LEVELS = Pattern.compile("|" + LEVEL + "(?:\\." + LEVEL + ")*+", Pattern.DOTALL);

    static Options parse(String... words) {
        Map<String, String> values = new HashMap<>(Map.of(
                "--catalog",
                "waybill",
                "--namespace",
                "",
                "--sort",
                "",
                "--minutes",
                "30",
                "--gigabytes",
                "100",
                "--repeat-seconds",
                "0"));
        for (int i = 0; i < words.length; i += 2) {
            require(values.containsKey(words[i]), "There is no option " + words[i]);
            require(i + 1 < words.length && !words[i + 1].isEmpty(), words[i] + " needs a value");
            values.put(words[i], words[i + 1]);
        }
        return new Options(
                values.getOrDefault("--catalog", ""),
                namespace(values.getOrDefault("--namespace", "")),
                Duration.ofMillis(amount(values, "--minutes", 60_000)),
                amount(values, "--gigabytes", 1_000_000_000),
                Duration.ofMillis(amount(values, "--repeat-seconds", 1000)),
                table(values.getOrDefault("--sort", "")));
    }

    private static @Nullable TableIdentifier table(String name) {
        String[] levels = namespace(name).levels();
        require(levels.length != 1, "A table is named namespace.table, not '" + name + "'");
        return levels.length == 0 ? null : TableIdentifier.of(levels);
    }

    /** As on Waybill's own command line, dots join the levels, and a backslash escapes the next character. */
    private static Namespace namespace(String name) {
        require(LEVELS.matcher(name).matches(), "'" + name + "' is no namespace");
        return Namespace.of(LEVEL.matcher(name)
                .results()
                .map(level -> level.group().replaceAll("(?s)\\\\(.)", "$1"))
                .toArray(String[]::new));
    }

    private static long amount(Map<String, String> values, String option, long unit) {
        String text = values.getOrDefault(option, "");
        require(text.matches("\\d{1,7}(\\.\\d+)?"), option + " needs a number below ten million, not '" + text + "'");
        return Math.round(Double.parseDouble(text) * unit);
    }

    private static void require(boolean holds, String complaint) {
        if (!holds) {
            throw new IllegalArgumentException(complaint + ". " + USAGE);
        }
    }
}
