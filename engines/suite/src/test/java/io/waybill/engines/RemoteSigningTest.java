package io.waybill.engines;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Maps;
import io.waybill.cli.LocalService;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.Table;
import org.apache.iceberg.exceptions.ForbiddenException;
import org.apache.iceberg.io.DelegateFileIO;
import org.apache.iceberg.util.SerializationUtil;
import org.junit.jupiter.api.Test;

class RemoteSigningTest extends DelegationScenario {
    @Override
    String mode() {
        return "signing";
    }

    @Test
    void aWorkersCopyIsServedWhileEachNodeIsDeadUntilItsPrincipalLeavesTheGroup() {
        site.admin().post("/v1/admin/groups/" + team + "/members", Map.of("member", team));
        site.grant("group:" + team, "write", team);
        site.grant(team, "none", team);
        Table table = catalog.createTable(name("t"), SCHEMA);
        String file = fileIn(table);

        try (DelegateFileIO worker =
                SerializationUtil.deserializeFromBytes(SerializationUtil.serializeToBytes(table.io()))) {
            for (LocalService leader : site.cluster().nodes()) {
                catalog.createTable(name("own"), SCHEMA);
                site.admin().post("/v1/admin/leader", Map.of("id", leader.id()));
                leader.kill();
                try {
                    worker.deleteFile(file);
                    write(worker, file);
                    assertThat(read(worker, file)).isEqualTo("rows");
                    assertThat(catalog.dropTable(name("own"))).isTrue();
                } finally {
                    leader.start().awaitReady();
                }
            }
            site.admin().delete("/v1/admin/groups/" + team + "/members/" + team);
            assertThatThrownBy(() -> read(worker, file)).isInstanceOf(ForbiddenException.class);
        }
    }

    @Test
    void aCopyReadsOnlyTheTablesOwnFilesWhateverIsAddedAfterSigning() throws Exception {
        Table table = catalog.createTable(name("t"), SCHEMA);
        String own = fileIn(table);
        String target = pathOf(own) + "-copy";
        Map<String, String> fromTheirs =
                Map.of("x-amz-copy-source", pathOf(fileIn(admin.createTable(name("t2"), SCHEMA))));

        assertDenied(() -> send("PUT", target, fromTheirs, Map.of(), ""));
        assertThat(send("PUT", target, Map.of(), fromTheirs, "")).contains("PreconditionFailed");
        assertThat(send("PUT", target, Map.of(), Map.of("x-amz-meta-snowball-auto-extract", "true"), ""))
                .contains("SignatureDoesNotMatch");
        assertThat(table.io().newInputFile(own + "-copy").exists()).isFalse();

        String upload = send("POST", target + "?uploads", Map.of(), Map.of(), "")
                .replaceAll("(?s).*<UploadId>|</UploadId>.*", "");
        assertThat(send("PUT", target + "?partNumber=1&uploadId=" + upload, Map.of(), fromTheirs, ""))
                .contains("PreconditionFailed");
        // Only the handler of parts looks for the upload, so this one is not unpacked.
        assertThat(send(
                        "PUT",
                        target + "?partNumber=1&uploadId=AAAA",
                        Map.of(),
                        Map.of("x-amz-meta-snowball-auto-extract", "true"),
                        ""))
                .contains("NoSuchUpload");

        assertThat(send("PUT", target, Map.of("x-amz-copy-source", pathOf(own)), Map.of(), ""))
                .contains("CopyObjectResult");
        assertThat(read(table.io(), own + "-copy")).isEqualTo("rows");
    }

    @Test
    void aBatchDeletesOnlyTheTablesOwnFilesWhateverBodyWasShownToTheSigner() throws Exception {
        catalog.createTable(name("t"), SCHEMA);
        Table other = admin.createTable(name("t2"), SCHEMA);
        String theirs = fileIn(other);

        assertThat(deleteInBatch(theirs)).contains("AccessDenied");
        assertThat(read(other.io(), theirs)).isEqualTo("rows");
    }

    @Test
    void aManagedTablesFileCannotBeDeletedByAClientThatIgnoresItsSettings() throws Exception {
        Table table = catalog.buildTable(name("t"), SCHEMA)
                .withProperty("waybill.managed", "true")
                .create();
        String file = fileIn(table);

        table.io().deleteFile(file);
        assertDenied(() -> send("DELETE", pathOf(file), Map.of(), Map.of(), ""));
        assertThat(deleteInBatch(file)).contains("AccessDenied");
        assertThat(read(table.io(), file)).isEqualTo("rows");
    }

    private String deleteInBatch(String file) throws Exception {
        String key = file.substring(Minio.WAREHOUSE.length() + 1);
        return send(
                "POST",
                "/warehouse?delete",
                Map.of(),
                Map.of(),
                "<Delete><Object><Key>" + key + "</Key></Object></Delete>");
    }

    /** Has a request signed for the table {@code t}, and sends it with headers and a body that the signer has not seen. */
    private String send(String method, String target, Map<String, String> shown, Map<String, String> later, String body)
            throws Exception {
        JsonNode signed = site.admin()
                .withToken(site.admin().logIn(credential))
                .post(
                        path("t") + "/sign",
                        Map.of(
                                "region",
                                "us-east-1",
                                "method",
                                method,
                                "uri",
                                site.minio().uri() + target,
                                "headers",
                                Maps.transformValues(shown, List::of)));
        HttpRequest.Builder request = HttpRequest.newBuilder(
                        URI.create(signed.get("uri").asText()))
                .method(method, HttpRequest.BodyPublishers.ofString(body));
        signed.get("headers")
                .forEachEntry(
                        (name, values) -> request.header(name, values.get(0).asText()));
        later.forEach(request::setHeader);
        return HTTP.send(request.build(), HttpResponse.BodyHandlers.ofString()).body();
    }

    private static String pathOf(String location) {
        return location.substring("s3:/".length());
    }
}
