package io.waybill.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.vertx.core.MultiMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClientLibraryTest {
    @ParameterizedTest
    @CsvSource(textBlock = """
            PyIceberg/0.10.0,                        0.14.1,                PyIceberg/0.10.0
            dagster/1.9 pyiceberg/0.13.0 (cpython),  ,                      PyIceberg/0.13.0
            Trino/438 iceberg-java/1.9.1 (jvm 17),   ,                      Apache Iceberg 1.9.1
            Apache-HttpClient/5.5,                   Apache Iceberg 1.12.0, Apache Iceberg 1.12.0
            iceberg-java/1.14.0,                     Another 1,             Another 1
            iceberg-go/0.5.0,                        0.14.1,                iceberg-go/0.5.0
            curl/8.5.0,                              ,
            """)
    void eitherHeaderNamesTheLibraryAsTheCommitRulesSpellIt(String agent, String stated, String library) {
        MultiMap headers = MultiMap.caseInsensitiveMultiMap().add("User-Agent", agent);
        if (stated != null) {
            headers.add("X-Client-Version", stated);
        }

        assertThat(ClientLibrary.of(headers)).isEqualTo(library);
    }
}
