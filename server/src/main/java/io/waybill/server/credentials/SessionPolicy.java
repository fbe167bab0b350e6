package io.waybill.server.credentials;

import com.fasterxml.jackson.core.json.JsonWriteFeature;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.waybill.catalog.names.TableDirectories;
import io.waybill.server.credentials.Permit.Action;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.apache.iceberg.util.JsonUtil;

/** Writes a {@link Permit} in IAM's policy language. */
final class SessionPolicy {
    /** Amazon's limit, which counts characters, and MinIO's, which counts bytes. The text is ASCII, so they agree. */
    private static final int MAX_LENGTH = 2048;

    /** Amazon has escapes for these, such as <code>${*}</code>, but a store without them finds a wildcard in there. */
    private static final Pattern NOT_TEXT = Pattern.compile("[*?]|\\$\\{");

    private SessionPolicy() {}

    /**
     * @param kmsKeys the ARNs of the keys under which the table's files may be encrypted
     * @throws Refusal if no policy says just what the permit does
     */
    static String of(Permit permit, String partition, List<String> kmsKeys) {
        ObjectNode policy = JsonUtil.mapper().createObjectNode().put("Version", "2012-10-17");
        ArrayNode statements = policy.putArray("Statement");
        Map<String, List<String>> prefixes = new TreeMap<>();
        for (String directory : permit.where(Action.READ)) {
            if (NOT_TEXT.matcher(directory).find()) {
                throw TableDirectories.withheld(
                        "a policy would take the *, ? or ${ in " + directory + " for a pattern");
            }
            String[] bucketAndKey = arnOf(partition, directory).split("/", 2);
            prefixes.computeIfAbsent(bucketAndKey[0], _ -> new ArrayList<>()).add(bucketAndKey[1]);
        }
        prefixes.forEach((bucket, patterns) -> statements.add(statement(List.of(bucket), "s3:ListBucket")
                .putPOJO("Condition", Map.of("StringLike", Map.of("s3:prefix", patterns)))));
        for (Action action : Action.values()) {
            List<String> files = permit.where(action).stream()
                    .map(directory -> arnOf(partition, directory))
                    .toList();
            if (!files.isEmpty()) {
                statements.add(
                        switch (action) {
                            case READ -> statement(files, "s3:GetObject");
                            case WRITE -> statement(files, "s3:PutObject", "s3:AbortMultipartUpload");
                            case DELETE -> statement(files, "s3:DeleteObject");
                        });
            }
        }
        if (!kmsKeys.isEmpty()) {
            statements.add(
                    permit.writes()
                            ? statement(kmsKeys, "kms:Decrypt", "kms:GenerateDataKey")
                            : statement(kmsKeys, "kms:Decrypt"));
        }
        String text = inAscii(policy);
        if (text.length() > MAX_LENGTH) {
            throw TableDirectories.withheld("its %d directories need a policy of %d characters, and STS takes %d"
                    .formatted(permit.where(Action.READ).size(), text.length(), MAX_LENGTH));
        }
        return text;
    }

    private static ObjectNode statement(List<String> resources, String... actions) {
        return JsonUtil.mapper()
                .createObjectNode()
                .put("Effect", "Allow")
                .putPOJO("Action", actions)
                .putPOJO("Resource", resources);
    }

    private static String arnOf(String partition, String directory) {
        return "arn:" + partition + ":s3:::" + directory.substring("s3://".length()) + "/*";
    }

    /** STS takes no character beyond U+00FF. */
    private static String inAscii(ObjectNode policy) {
        try {
            return JsonUtil.mapper()
                    .writer()
                    .with(JsonWriteFeature.ESCAPE_NON_ASCII)
                    .writeValueAsString(policy);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
