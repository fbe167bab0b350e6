package io.waybill.tables.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.waybill.tables.gzip.Segment;
import java.util.function.Function;

/**
 * One of a table's schemas, compressed and unparsed. A wide table may have hundreds, and a commit needs few of them.
 *
 * @param columnsHash equal for schemas that differ only in their id or their identifier fields
 */
record StoredSchema(Segment segment, int columnsHash) {
    static StoredSchema of(byte[] json, Function<byte[], Segment> compress) {
        return new StoredSchema(compress.apply(json), columnsHash(new String(json, UTF_8)));
    }

    /** @param json as Iceberg writes it, with the columns last */
    static int columnsHash(String json) {
        return json.substring(json.indexOf("\"fields\"")).hashCode();
    }

    String json() {
        return new String(segment.text(), UTF_8);
    }
}
