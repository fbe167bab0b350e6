package io.waybill.client;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import org.apache.iceberg.Schema;
import org.apache.iceberg.expressions.Binder;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.ExpressionParser;
import org.apache.iceberg.expressions.ExpressionUtil;
import org.jspecify.annotations.Nullable;

/** Writes a filter as the REST spec does, with each value in its column's type. */
final class Filters {
    /** The catalog reads no request that is nested over 200 deep, and engines chain their ORs. */
    private static final ObjectMapper JSON = new ObjectMapper(JsonFactory.builder()
            .streamReadConstraints(
                    StreamReadConstraints.builder().maxNestingDepth(150).build())
            .build());

    private Filters() {}

    /** Null unless the catalog would read the very same filter back. */
    static @Nullable JsonNode toJson(Expression filter, Schema schema, boolean caseSensitive) {
        try {
            Expression bound = Binder.bind(schema.asStruct(), filter, caseSensitive);
            JsonNode json = JSON.readTree(ExpressionParser.toJson(bound));
            Expression read = ExpressionParser.fromJson(json.toString(), schema);
            return ExpressionUtil.equivalent(filter, read, schema.asStruct(), caseSensitive) ? json : null;
        } catch (JsonProcessingException | RuntimeException e) {
            // Iceberg's builder is given the filter next, and reports what is wrong with it, if anything is.
            return null;
        }
    }
}
