package io.waybill.tables.footer;

import com.google.common.collect.Sets;
import io.waybill.protocol.Promotions;
import io.waybill.tables.files.StorageException;
import io.waybill.tables.files.Warehouse;
import io.waybill.tables.manifest.AvroFile;
import io.waybill.tables.memory.Reservation;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.mapping.MappingUtil;
import org.apache.iceberg.mapping.NameMapping;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;

/** Reads the footers of Parquet, ORC and Avro files, each once. It goes by a file's bytes, and not by its name. */
public final class Footers {
    static final Type STRUCT = Types.StructType.of();
    static final Type LIST = Types.ListType.ofOptional(0, STRUCT);
    static final Type MAP = Types.MapType.ofOptional(0, 1, STRUCT, STRUCT);

    public static final Footer OPAQUE = new Footer.Builder().build();

    /** Enough for most footers. */
    private static final int END_BYTES = 32 << 10;

    /** Reads a file's last bytes: at least so many, or all that it has. */
    interface End {
        byte[] read(int length);
    }

    private final Warehouse warehouse;
    private final Map<String, Footer> byPath = new ConcurrentHashMap<>();

    /** A writer's files nearly all have the same columns, so they share one list. */
    private final Map<List<Footer.Column>, List<Footer.Column>> schemas = new ConcurrentHashMap<>();

    /** The Avro files of which only the header has been read. */
    private final Set<String> uncounted = ConcurrentHashMap.newKeySet();

    /** The ORC files whose binary values have not been measured. */
    private final Set<String> unmeasured = ConcurrentHashMap.newKeySet();

    public Footers(Warehouse warehouse) {
        this.warehouse = warehouse;
    }

    /** Like {@link #of}, but an Avro file whose header leaves a doubt is read whole, to see where it has nulls. */
    public Map<Footer, String> withNulls(Stream<String> files, Predicate<Footer> leavesDoubt) {
        List<String> paths = files.distinct().toList();
        Set<Footer> doubtful = Set.copyOf(Sets.filter(of(paths.stream()).keySet(), leavesDoubt::test));
        List<String> unread = paths.stream()
                .filter(path -> uncounted.contains(path) && doubtful.contains(byPath.get(path)))
                .toList();
        warehouse.parallel().forEach(unread, path -> {
            byPath.put(
                    path,
                    keep(Reservation.apart(() -> orOpaque(() -> AvroNulls.find(AvroFile.fetch(path, warehouse))))));
            uncounted.remove(path);
        });
        return of(paths.stream());
    }

    /**
     * Like {@link #of}, but an ORC file's binary column counts as fixed if its values fit.
     *
     * @param fixed by field id, the types to try
     */
    public Map<Footer, String> withLengths(Stream<String> files, Map<Integer, Types.FixedType> fixed) {
        List<String> paths = files.distinct().toList();
        var _ = of(paths.stream());
        List<String> unread = fixed.isEmpty()
                ? List.of()
                : paths.stream().filter(unmeasured::contains).toList();
        warehouse.parallel().forEach(unread, path -> {
            byPath.put(path, keep(Reservation.apart(() -> orOpaque(() -> measure(path, fixed)))));
            unmeasured.remove(path);
        });
        return of(paths.stream());
    }

    private Footer measure(String path, Map<Integer, Types.FixedType> fixed) throws IOException {
        Footer footer = byPath.getOrDefault(path, OPAQUE);
        List<Footer.Column> columns = new ArrayList<>(footer.columns());
        for (int index = 0; index < columns.size(); index++) {
            Footer.Column column = columns.get(index);
            Types.FixedType type = column.id() == null ? null : fixed.get(column.id());
            if (type != null
                    && Types.BinaryType.get().equals(column.type())
                    && new OrcLengths(warehouse, path).areAll(index, type.length())) {
                columns.set(index, new Footer.Column(column.parent(), column.name(), column.id(), type));
            }
        }
        return new Footer(columns, footer.nullable(), footer.lacksBounds(), footer.isOfDeletes());
    }

    /** The distinct footers of some files, each with the first file that has it. */
    public Map<Footer, String> of(Stream<String> files) {
        List<String> paths = files.distinct().toList();
        List<String> unread =
                paths.stream().filter(path -> !byPath.containsKey(path)).toList();
        warehouse.parallel().forEach(unread, path -> byPath.put(path, keep(Reservation.apart(() -> read(path)))));
        Map<Footer, String> distinct = new LinkedHashMap<>();
        paths.forEach(path -> distinct.putIfAbsent(byPath.get(path), path));
        return distinct;
    }

    /** Those of the files that do not show bounds for all their values. */
    public Stream<String> partlyUnbounded(Set<String> files) {
        var _ = of(files.stream());
        return files.stream().filter(path -> {
            Footer footer = byPath.getOrDefault(path, OPAQUE);
            return footer.isOpaque() || footer.lacksBounds();
        });
    }

    private Footer keep(Footer footer) {
        List<Footer.Column> shared = schemas.putIfAbsent(footer.columns(), footer.columns());
        long columnBytes = shared != null
                ? 0
                : footer.columns().stream().mapToLong(Footer.Column::heapBytes).sum();
        Reservation.take(columnBytes + footer.nullable().size() / Byte.SIZE);
        return shared == null
                ? footer
                : new Footer(shared, footer.nullable(), footer.lacksBounds(), footer.isOfDeletes());
    }

    private Footer read(String path) {
        if (!warehouse.checksDataFiles()) {
            return OPAQUE;
        }

        // An Avro file ends with random bytes, which can look like another format's magic.
        Footer footer = orOpaque(() -> readEnd(path));
        return footer.isOpaque() ? orOpaque(() -> readHeader(path)) : footer;
    }

    private Footer readHeader(String path) {
        Footer header = AvroHeader.read(AvroFile.fetch(path, warehouse));
        uncounted.add(path);
        return header;
    }

    private Footer readEnd(String path) throws IOException {
        byte[] last = warehouse.readEnd(path, END_BYTES);
        End end = length -> length <= END_BYTES ? last : warehouse.readEnd(path, length);
        if (ParquetFooter.ends(last)) {
            return ParquetFooter.read(
                    end, new PageIndexes(end, () -> warehouse.sizeOf(path).orElseThrow()));
        }
        if (!OrcFooter.ends(last)) {
            return OPAQUE;
        }
        Footer footer = OrcFooter.read(end);
        unmeasured.add(path);
        return footer;
    }

    private static Footer orOpaque(Callable<Footer> reader) {
        try {
            return reader.call();
        } catch (StorageException e) {
            throw e;
        } catch (Exception | StackOverflowError _) {
            return OPAQUE;
        }
    }

    /** How a table finds its columns in a file without field ids: by its name mapping, or else by their own names. */
    public static NameMapping mappingOf(TableMetadata table) {
        String json = table.properties().get(TableProperties.DEFAULT_NAME_MAPPING);
        return json == null ? MappingUtil.create(table.schema()) : NameMappingParser.fromJson(json);
    }

    /** The reverse of {@link Promotions#nameOf}. */
    public static Type typeNamed(String name) {
        return switch (name) {
            case "struct" -> STRUCT;
            case "list" -> LIST;
            case "map" -> MAP;
            default -> Types.fromTypeName(name);
        };
    }

    static Type timestamp(boolean inNanos, boolean withZone) {
        return typeNamed((withZone ? "timestamptz" : "timestamp") + (inNanos ? "_ns" : ""));
    }
}
