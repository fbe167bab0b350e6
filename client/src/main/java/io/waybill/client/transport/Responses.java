package io.waybill.client.transport;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.module.SimpleModule;
import java.io.IOException;
import java.util.Map;
import java.util.function.Function;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.catalog.TableIdentifierParser;
import org.apache.iceberg.rest.RESTResponse;
import org.apache.iceberg.rest.auth.OAuth2Util;
import org.apache.iceberg.rest.responses.ConfigResponse;
import org.apache.iceberg.rest.responses.ConfigResponseParser;
import org.apache.iceberg.rest.responses.LoadTableResponse;
import org.apache.iceberg.rest.responses.LoadTableResponseParser;
import org.apache.iceberg.rest.responses.LoadViewResponse;
import org.apache.iceberg.rest.responses.LoadViewResponseParser;
import org.apache.iceberg.rest.responses.OAuthTokenResponse;

/**
 * Reads the standard protocol's answers. Engines relocate Iceberg's copy of Jackson, so only text passes between
 * Iceberg's parsers and ours.
 */
final class Responses {
    private static final Map<Class<?>, Function<String, RESTResponse>> PARSERS = Map.of(
            ConfigResponse.class, ConfigResponseParser::fromJson,
            LoadTableResponse.class, LoadTableResponseParser::fromJson,
            LoadViewResponse.class, LoadViewResponseParser::fromJson,
            OAuthTokenResponse.class, OAuth2Util::tokenResponseFromJson);

    /** For the answers that Iceberg has no parser for, and binds field by field. */
    private static final ObjectMapper FIELDS = new ObjectMapper()
            .setVisibility(PropertyAccessor.FIELD, Visibility.ANY)
            .setPropertyNamingStrategy(PropertyNamingStrategies.KEBAB_CASE)
            .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .registerModule(new SimpleModule()
                    .addDeserializer(Namespace.class, new JsonDeserializer<>() {
                        @Override
                        public Namespace deserialize(JsonParser json, DeserializationContext context)
                                throws IOException {
                            return Namespace.of(context.readValue(json, String[].class));
                        }
                    })
                    .addDeserializer(TableIdentifier.class, new JsonDeserializer<>() {
                        @Override
                        public TableIdentifier deserialize(JsonParser json, DeserializationContext context)
                                throws IOException {
                            return TableIdentifierParser.fromJson(
                                    context.readTree(json).toString());
                        }
                    }));

    private Responses() {}

    static <T extends RESTResponse> T read(Class<T> type, Answer answer) {
        Function<String, RESTResponse> parser = PARSERS.get(type);
        return parser == null ? FIELDS.convertValue(answer.json(), type) : type.cast(parser.apply(answer.text()));
    }
}
