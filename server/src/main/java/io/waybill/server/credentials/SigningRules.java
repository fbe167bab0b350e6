package io.waybill.server.credentials;

import com.google.common.base.Ascii;
import io.waybill.protocol.Problem;
import io.waybill.server.credentials.Permit.Action;
import io.waybill.server.http.Urls;
import io.waybill.tables.Refusal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Holds a {@link StorageRequest} to a {@link Permit}, as {@link SessionPolicy} has the store do for vended keys. A signature
 * carries all of the node's rights, so every operation, parameter and header that is not known here is refused.
 *
 * @param kmsKeys the keys under which the table's files may be encrypted
 */
record SigningRules(Permit permit, List<String> kmsKeys) {
    private static final String COPY_SOURCE = "x-amz-copy-source";
    private static final String KMS_KEY = "x-amz-server-side-encryption-aws-kms-key-id";

    private static final Set<String> LISTING_PARAMETERS = Set.of(
            "list-type",
            "prefix",
            "delimiter",
            "max-keys",
            "marker",
            "start-after",
            "continuation-token",
            "encoding-type",
            "fetch-owner",
            "x-id");
    private static final Pattern KNOWN_HEADER = Pattern.compile("if-none-match|content-(md5|type)|x-amz-("
            + "content-sha256|decoded-content-length|trailer|te|user-agent|sdk-checksum-algorithm|mp-object-size"
            + "|storage-class|metadata-directive|expected-bucket-owner"
            + "|(checksum-|meta-(?!snowball)|copy-source|server-side-encryption)[a-z0-9_.-]*)");

    /** Stores differ in how they decode any other character of a copy's source. */
    private static final Pattern PLAIN_SOURCE = Pattern.compile("[\\w.~/%=-]+");

    /** Returns the headers that the signature must cover, or throws a {@link Refusal}. */
    Map<String, String> admit(StorageRequest request) {
        Map<String, String> headers = new HashMap<>(request.headers());
        headers.remove("x-amz-date");
        headers.keySet().forEach(name -> require(KNOWN_HEADER.matcher(name).matches(), "send the header " + name));
        String kmsKey = headers.get(KMS_KEY);
        require(kmsKey == null || kmsKeys.contains(kmsKey), "use the key " + kmsKey);

        Action action = request.isOnBucket() ? listing(request) : onFile(request);
        require(action, request.location() + request.parameters().getOrDefault("prefix", ""));

        String source = headers.get(COPY_SOURCE);
        if (source != null) {
            // Not every store keeps a copy from replacing a file.
            require(
                    permit.privilege() == Privilege.WRITE
                            && PLAIN_SOURCE.matcher(source).matches(),
                    "copy from " + source);
            require(Action.READ, "s3://" + Urls.decode(source.replaceFirst("^/", ""), false));
        }
        if (action == Action.WRITE) {
            headers.putAll(guardsOfWrite(request));
        }
        return headers;
    }

    private Action listing(StorageRequest request) {
        require(
                request.method().equals("GET")
                        && LISTING_PARAMETERS.containsAll(request.parameters().keySet()),
                "do anything with a bucket but list it");
        return Action.READ;
    }

    private Action onFile(StorageRequest request) {
        // A store may take a malformed one of these for none. Then an abort would delete the file, and a part replace
        // it.
        require(request.parameters().getOrDefault("partNumber", "1").matches("[1-9]\\d{0,4}"), "name no part");
        require(!request.parameters().getOrDefault("uploadId", "none").isBlank(), "name no upload");
        String operation = operationOf(request);
        return switch (operation) {
            case "GET", "HEAD", "GET partNumber", "HEAD partNumber" -> Action.READ;
            case "PUT", "POST uploads", "PUT partNumber uploadId", "POST uploadId", "DELETE uploadId" -> Action.WRITE;
            case "DELETE" -> Action.DELETE;
            default -> throw denial("send " + operation);
        };
    }

    /** The method and the names of the parameters. Amazon's SDKs add an {@code x-id}, which stores ignore. */
    private String operationOf(StorageRequest request) {
        List<String> words = Stream.concat(
                        Stream.of(request.method()),
                        request.parameters().keySet().stream()
                                .filter(name -> !name.equals("x-id"))
                                .sorted())
                .toList();
        words.forEach(word -> require(word.matches("\\w+"), "send '" + word + "'"));
        return String.join(" ", words);
    }

    /** MinIO obeys headers that a signature leaves out, so each one that would reach another file is ruled out by one that it covers. */
    private Map<String, String> guardsOfWrite(StorageRequest request) {
        Map<String, String> guards = new HashMap<>();
        if (request.method().equals("PUT")) {
            // Amazon reportedly refuses user metadata on a part, and MinIO unpacks no part.
            if (operationOf(request).equals("PUT")) {
                guards.put("x-amz-meta-snowball-auto-extract", "false");
            }
            if (!request.headers().containsKey(COPY_SOURCE)) {
                guards.put("x-amz-copy-source-if-match", "\"no-copy\"");
            }
        }
        if (permit.privilege() == Privilege.APPEND
                && Set.of("PUT", "POST uploadId").contains(operationOf(request))) {
            guards.put("if-none-match", "*");
        }
        return guards;
    }

    private void require(Action action, String location) {
        require(permit.allows(action, location), Ascii.toLowerCase(action.name()) + " " + location);
    }

    private void require(boolean allowed, String deed) {
        if (!allowed) {
            throw denial(deed);
        }
    }

    private Refusal denial(String deed) {
        return new Refusal(
                Problem.FORBIDDEN,
                "Its access to %s does not let '%s' %s"
                        .formatted(permit.table(), permit.principal().name(), deed));
    }
}
