package io.waybill.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.waybill.catalog.Reply;
import io.waybill.ledger.UnavailableException;
import io.waybill.protocol.Problem;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UnknownOutcomeTest {
    @AutoClose
    private final FakeNode node = HttpTest.node(FakeNode.ROOMY);

    @ParameterizedTest
    @CsvSource(textBlock = """
            PyIceberg 0.11.1,      assert-table-uuid, 504
            0.14.1,                assert-table-uuid, 504
            Apache Iceberg 1.12.0, assert-table-uuid, 503
            Apache Iceberg 1.10.1, assert-create,     504
            ,                      assert-table-uuid, 503
            ,                      assert-create,     504
            """)
    void aCommitThatMayHaveLandedGetsAStatusThatItsLibraryTakesForThat(String library, String requirement, int status) {
        node.catalog = _ -> Reply.error(Problem.UNAVAILABLE, "No majority");
        byte[] body = "{\"requirements\": [{\"type\": \"%s\"}], \"updates\": []}"
                .formatted(requirement)
                .getBytes(UTF_8);
        String[] headers = library == null ? new String[0] : new String[] {"X-Client-Version", library};

        var reply =
                node.start("POST", "/v1/namespaces/db/tables/t", body, headers).join();

        assertThat(reply.statusCode()).isEqualTo(status);
        assertThat(reply.body()).asString(UTF_8).contains("No majority", "\"code\":" + status);
    }

    /** The specification has the library last in this header, and knows no other. */
    @ParameterizedTest
    @CsvSource(textBlock = """
            pyiceberg/0.13.0 (cpython 3.11.4),               504
            dagster/1.9 pyiceberg/0.13.0,                    504
            iceberg-rust/0.9.0,                              504
            Trino/490 iceberg-java/1.14.0 (jvm 25; ubuntu),  503
            curl/8.5.0 (not pyiceberg/1),                    503
            """)
    void aLibraryMayNameItselfOnlyAsTheUserAgent(String agent, int status) {
        node.catalog = _ -> Reply.error(Problem.UNAVAILABLE, "No majority");

        var reply = node.start("POST", "/v1/namespaces/db/tables/t", "{}".getBytes(UTF_8), "User-Agent", agent)
                .join();

        assertThat(reply.statusCode()).isEqualTo(status);
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            PyIceberg 0.11.1,      X-No-Key,        t,        504
            Apache Iceberg 1.10.1, X-No-Key,        t,        504
            Apache Iceberg 1.12.0, Idempotency-Key, t,        503
            PyIceberg 0.11.1,      Idempotency-Key, t/append, 503
            """)
    void soDoesOneWhoseSenderCannotBeChecked(String library, String header, String path, int status) {
        node.gate = (_, _) -> {
            throw new UnavailableException("No majority");
        };
        String[] headers = {"X-Client-Version", library, header, "any"};

        var reply = node.start("POST", "/v1/namespaces/db/tables/" + path, "{}".getBytes(UTF_8), headers)
                .join();

        assertThat(reply.statusCode()).isEqualTo(status);
        assertThat(reply.body()).asString(UTF_8).contains("No majority");
    }
}
