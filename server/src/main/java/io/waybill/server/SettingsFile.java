package io.waybill.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.function.BiConsumer;
import java.util.regex.Pattern;

/**
 * Reads a node's or a warehouse's settings. Java's properties take any text for a setting, so this refuses what would name
 * another directory, host or secret than was meant. No message shows a value, since it may be a secret.
 */
public final class SettingsFile {
    private static final CharMatcher SPACE = CharMatcher.whitespace();
    private static final Pattern COMMENT = Pattern.compile("[#!].*", Pattern.DOTALL);
    private static final Pattern CONTINUES = Pattern.compile("(?<!\\\\)(\\\\\\\\)*+\\\\$");

    /** A shell's, Kubernetes's, Windows's or a template's. A name of mixed case inside a word is left to passwords and classes. */
    private static final Slip PLACEHOLDER = new Slip(
            String.join(
                    "|",
                    "\\$\\{.*}|\\$\\(.*\\)",
                    "(^|[/:,=@])\\$[A-Za-z_]\\w*($|[/:,.@-])",
                    // Few passwords have a name that is all in one case, so that counts anywhere. Two signs are a
                    // process's id.
                    "(?<!\\$)\\$([A-Z][A-Z0-9_]{2,}|[a-z][a-z0-9_]{2,})($|[/:,.@$\"'-])",
                    "\\$[A-Z_][A-Z0-9_]{5,}(?!\\w)|%[A-Z_][A-Z0-9_]{5,}%",
                    "^%[A-Za-z_]\\w*%($|/)",
                    "^\\{\\{.*}}$|\\{\\{[\\w .|-]+}}"),
            "has a placeholder such as ${NAME}, which nothing expands. Write the value itself."
                    + " If that is the value, put it in the file with a backslash before each $, % and {");

    /** A sign that was escaped starts no placeholder. */
    private static final Pattern ESCAPED_SIGN = Pattern.compile("(?<!\\\\)((?:\\\\\\\\)*+)\\\\(?:[$%{]|u0024)");

    private static final List<Slip> OF_LINES = List.of(
            new Slip("\\uFFFD", "is not UTF-8. Save the file as UTF-8"),
            new Slip("^\\[", "starts a section, but the file has no sections. Write each key in full"),
            new Slip("^(;|//)", "looks like a comment. Start a comment with #"),
            new Slip("^export\\s", "starts with 'export'. Write only KEY = VALUE"),
            new Slip(
                    "(?<!\\\\)(\\\\\\\\)*+\\\\[\\p{Alnum}&&[^utnrf]]",
                    "has a backslash that would be dropped. Write it twice"));

    private static final List<Slip> OF_VALUES = List.of(
            new Slip("^[\"'“”„‘’«].*[\"'“”‘’»]$", "is in quotes, which would be part of it. Write it with no quotes"),
            new Slip("\\s(#|;|//)", "has a comment, which would be part of it. Give the comment a line of its own"),
            new Slip("^~/", "starts with ~, which nothing expands. Write the whole path"));

    private record Slip(Pattern sign, String complaint) {
        Slip(String sign, String complaint) {
            this(Pattern.compile(sign), complaint);
        }

        void refuseIn(String text, String subject) {
            if (sign.matcher(text).find()) {
                throw new ConfigException(subject + " " + complaint);
            }
        }
    }

    private SettingsFile() {}

    /** @param requireKnown gets each key and its place, before any message names that key */
    public static Map<String, String> read(Path file, BiConsumer<String, String> requireKnown) {
        List<String> lines = linesOf(file);
        Map<String, String> settings = new HashMap<>();
        for (int next = 0; next < lines.size(); ) {
            String place = "Line %d of %s".formatted(next + 1, file);
            StringBuilder entry = new StringBuilder(lines.get(next++));
            if (COMMENT.matcher(entry).matches()) {
                continue;
            }
            while (next < lines.size() && CONTINUES.matcher(lines.get(next - 1)).find()) {
                entry.append('\n').append(lines.get(next++));
            }
            OF_LINES.forEach(slip -> slip.refuseIn(entry.toString(), place));
            parse(entry.toString(), place).forEach((key, value) -> {
                requireKnown.accept(key, place);
                String subject = "%s: the setting '%s'".formatted(place, key);
                OF_VALUES.forEach(slip -> slip.refuseIn(value, subject));
                parse(ESCAPED_SIGN.matcher(entry).replaceAll("$1*"), place)
                        .values()
                        .forEach(unescaped -> PLACEHOLDER.refuseIn(unescaped, subject));
                settings.put(key, value);
            });
        }
        return settings;
    }

    /** For a value from a variable or a command line. Neither systemd nor a shell's single quotes expand placeholders. */
    public static void requireExpanded(String key, String value) {
        PLACEHOLDER.refuseIn(SPACE.trimFrom(value), "The setting '%s'".formatted(key));
    }

    /** A comment may be in any encoding that extends ASCII. */
    private static List<String> linesOf(Path file) {
        String text;
        try {
            text = new String(Files.readAllBytes(file), UTF_8);
        } catch (IOException e) {
            throw new ConfigException("Cannot read the configuration %s: %s".formatted(file, e));
        }
        if (text.contains("\0")) {
            throw new ConfigException(file + " is not UTF-8, and may be UTF-16. Save it as UTF-8");
        }
        return text.lines()
                .map(SPACE.or(CharMatcher.is('\uFEFF'))::trimLeadingFrom)
                .toList();
    }

    private static Map<String, String> parse(String entry, String place) {
        Properties properties = new Properties();
        try {
            properties.load(new StringReader(entry));
        } catch (IOException | IllegalArgumentException e) {
            throw new ConfigException("%s cannot be read: %s".formatted(place, e.getMessage()));
        }
        Map<String, String> trimmed = new HashMap<>();
        properties.forEach(
                (key, value) -> trimmed.put(SPACE.trimFrom(key.toString()), SPACE.trimFrom(value.toString())));
        return trimmed;
    }
}
