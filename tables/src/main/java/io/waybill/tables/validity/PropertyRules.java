package io.waybill.tables.validity;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Maps;
import com.google.common.primitives.Longs;
import io.waybill.tables.Refusal;
import io.waybill.tables.commit.rebase.RebaseConsent;
import io.waybill.tables.state.Profile;
import io.waybill.tables.state.WindowRule;
import java.lang.reflect.Field;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.iceberg.DistributionMode;
import org.apache.iceberg.IsolationLevel;
import org.apache.iceberg.MetricsModes;
import org.apache.iceberg.RowLevelOperationMode;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.mapping.NameMappingParser;
import org.jspecify.annotations.Nullable;

/** Engines parse a table's properties each time that they use it, so one bad value stops them all. */
public final class PropertyRules {
    private static final Pattern ABOVE_ZERO = Pattern.compile("size|lookback|row-limit|min-snapshots-to-keep");
    private static final Pattern ESSENTIAL = Pattern.compile(
            "commit\\.|read\\.split|schema\\.|write\\.(data|format|manifest|metadata|object|parquet|summary|target)");
    private static final Pattern ABSOLUTE = Pattern.compile("/|[A-Za-z][\\w+.-]*:/");
    private static final Consumer<String> TRUE_OR_FALSE = oneOf("true", "false");

    /** Java takes any text for a boolean. PyIceberg takes these for true, and fails on all but them and their opposites. */
    private static final List<String> TRUE = List.of("true", "yes", "on", "1", "t", "y");

    private static final Consumer<String> BOOLEAN =
            oneOf(Stream.concat(TRUE.stream(), Stream.of("false", "no", "off", "0", "f", "n"))
                    .toArray(String[]::new));

    private static final Map<String, Consumer<String>> COLUMN_RULES = Map.of(
            TableProperties.METRICS_MODE_COLUMN_CONF_PREFIX, MetricsModes::fromString,
            TableProperties.PARQUET_BLOOM_FILTER_COLUMN_FPP_PREFIX, PropertyRules::requireProbability,
            TableProperties.PARQUET_BLOOM_FILTER_COLUMN_NDV_PREFIX, wholeNumber(1, Long.MAX_VALUE));
    private static final Map<String, Consumer<String>> RULES = rules();

    private PropertyRules() {}

    /** Whether any of the libraries takes this value for true. */
    public static boolean isTrue(@Nullable String value) {
        return value != null && TRUE.contains(value.toLowerCase(Locale.ROOT));
    }

    /** Refuses unknown names and bad values, except those that were there before: a table must be able to correct them one by one. */
    public static void check(Map<String, String> before, Map<String, String> after) {
        after.forEach((name, value) -> {
            if (!before.containsKey(name)) {
                PropertyNames.requireKnown(name);
            }
            if (!value.equals(before.get(name)) && !RebaseConsent.isWithdrawal(name, value)) {
                check(name, value);
            }
        });
    }

    /** Refuses only what stops a scan or an append, so that a table that works elsewhere can be registered. */
    static void checkEssentials(Map<String, String> properties) {
        properties.keySet().forEach(Texts::requireKey);
        check(
                Map.of(),
                Maps.filterKeys(properties, name -> ESSENTIAL.matcher(name).lookingAt()));
    }

    private static void check(String name, String value) {
        Texts.requireKey(name);
        try {
            COLUMN_RULES.forEach((prefix, rule) -> {
                if (name.startsWith(prefix)) {
                    rule.accept(value);
                }
            });
            if (name.startsWith("waybill.rebase.") || (name.startsWith("waybill.") && name.endsWith(".enabled"))) {
                TRUE_OR_FALSE.accept(value);
            } else if (RULES.containsKey(name)) {
                RULES.get(name).accept(value);
            }
        } catch (RuntimeException e) {
            throw Refusal.badRequest("The property %s has a bad value. %s".formatted(name, e.getMessage()));
        }
    }

    private static Map<String, Consumer<String>> rules() {
        Map<String, Consumer<String>> rules = new HashMap<>();
        // Iceberg declares each property's type only by the type of its default.
        Map<String, Object> constants = new HashMap<>();
        Stream.of(TableProperties.class.getFields()).forEach(field -> constants.put(field.getName(), valueOf(field)));
        constants.forEach((constant, value) -> {
            if (value instanceof String name) {
                int min = ABOVE_ZERO.matcher(name).find() ? 1 : 0;
                switch (constants.get(constant + "_DEFAULT")) {
                    case Integer _ -> rules.put(name, wholeNumber(min, Integer.MAX_VALUE));
                    case Long _ -> rules.put(name, wholeNumber(min, Long.MAX_VALUE));
                    case Double _ -> rules.put(name, Double::parseDouble);
                    case Boolean _ -> rules.put(name, BOOLEAN);
                    case null, default -> {}
                }
            }
        });
        rules.put(Profile.PROPERTY, oneOf(Profile.STREAMING, Profile.NONE));
        rules.put(Profile.UPKEEP, TRUE_OR_FALSE);
        rules.put("waybill.managed", TRUE_OR_FALSE);
        rules.put(
                "waybill.managed.orphan-age-ms", wholeNumber(Duration.ofDays(1).toMillis(), Long.MAX_VALUE));
        rules.put(
                "waybill.managed.grace-ms", wholeNumber(0, Duration.ofDays(365).toMillis()));
        rules.put("waybill.upkeep.yield-ms", wholeNumber(0, Duration.ofDays(1).toMillis()));
        rules.put(WindowRule.SIZE, wholeNumber(0, WindowRule.MAX_SIZE));
        rules.put(WindowRule.AGE, wholeNumber(0, WindowRule.MAX_AGE_MILLIS));
        rules.put(TableProperties.DEFAULT_NAME_MAPPING, NameMappingParser::fromJson);
        rules.put(TableProperties.DEFAULT_WRITE_METRICS_MODE, MetricsModes::fromString);
        rules.put(TableProperties.WRITE_DISTRIBUTION_MODE, DistributionMode::fromName);
        rules.put(TableProperties.METADATA_COMPRESSION, oneOf("none", "gzip"));
        rules.put(TableProperties.PARQUET_COMPRESSION_LEVEL, Integer::parseInt);
        rules.put(TableProperties.AVRO_COMPRESSION_LEVEL, Integer::parseInt);
        rules.put(TableProperties.MANIFEST_COMPRESSION_LEVEL, Integer::parseInt);
        // Trino creates every table with an empty codec, to keep Iceberg from filling in its own default.
        rules.put(
                TableProperties.PARQUET_COMPRESSION,
                oneOf("", "uncompressed", "snappy", "gzip", "zstd", "lz4", "lz4_raw", "brotli", "lzo"));
        rules.put(TableProperties.PARQUET_PAGE_VERSION, oneOf("v1", "v2"));
        rules.put(TableProperties.MANIFEST_COMPRESSION, oneOf("uncompressed", "snappy", "gzip", "zstd"));
        // PyIceberg has one property of its own, and also takes Avro's names for the codecs.
        rules.put("write.parquet.row-group-limit", wholeNumber(1, Long.MAX_VALUE));
        rules.put(
                TableProperties.AVRO_COMPRESSION,
                oneOf("uncompressed", "snappy", "gzip", "zstd", "null", "deflate", "zstandard", "bzip2"));
        rules.put(
                TableProperties.WRITE_DATA_LOCATION,
                path -> checkArgument(ABSOLUTE.matcher(path).lookingAt(), "Give a whole location"));
        rules.put(TableProperties.DEFAULT_FILE_FORMAT, oneOf("parquet", "avro", "orc"));
        for (String operation : List.of("delete", "update", "merge")) {
            rules.put("write." + operation + ".mode", RowLevelOperationMode::fromName);
            rules.put("write." + operation + ".isolation-level", IsolationLevel::fromName);
            rules.put("write." + operation + ".distribution-mode", DistributionMode::fromName);
        }
        return rules;
    }

    private static Consumer<String> wholeNumber(long min, long max) {
        return text -> {
            Long number = Longs.tryParse(text);
            checkArgument(number != null && number >= min && number <= max, "Give a number from %s to %s", min, max);
        };
    }

    private static void requireProbability(String text) {
        double probability = Double.parseDouble(text);
        checkArgument(probability > 0 && probability < 1, "Give a number between 0 and 1");
    }

    private static Consumer<String> oneOf(String... words) {
        List<String> known = List.of(words);
        return text -> checkArgument(known.contains(text.toLowerCase(Locale.ROOT)), "Give one of %s", known);
    }

    private static Object valueOf(Field constant) {
        try {
            return constant.get(null);
        } catch (IllegalAccessException e) {
            throw new LinkageError(constant + " is not public", e);
        }
    }
}
