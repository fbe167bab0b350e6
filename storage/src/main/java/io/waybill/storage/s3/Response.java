package io.waybill.storage.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Iterables;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponse;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A response, and what it means: storage's answer, a request to slow down, or another error. */
final class Response {
    static final int PAST_THE_END = 416;

    private static final Pattern ERROR = Pattern.compile("<Code>([\\w.]+)</Code>\\s*(?:<Message>([^<]*))?");
    private static final Set<String> PASSING_ERRORS = Set.of("RequestTimeout", "OperationAborted");

    private final int status;
    private final HttpHeaders headers;
    private final long length;
    private final byte[] body;
    private final boolean isAnswer;

    Response(S3Request request, HttpResponse head, long length, byte[] body) {
        this.status = head.status().code();
        this.headers = head.headers();
        this.length = length;
        this.body = body;
        this.isAnswer = status / 100 == 2 ? isSuccess(request) : findsNothing(request.method());
    }

    int status() {
        return status;
    }

    /** As its header declares, or -1. */
    long length() {
        return length;
    }

    /** Empty for a HEAD, and when it is longer than the limit. */
    byte[] body() {
        return body;
    }

    @Nullable
    String header(String name) {
        return headers.get(name);
    }

    @Nullable
    String version() {
        return header("x-amz-version-id");
    }

    /** Whether it is a success, or says that there is no such file or range. Any 404 to a HEAD does. */
    boolean isAnswer() {
        return isAnswer;
    }

    /** The reply to a HEAD has no body in which to say so, and KMS says it with a 400. */
    boolean saysSlowDown() {
        return status == 503 || status == 429 || (status == 400 && code().endsWith("ThrottlingException"));
    }

    /** Whether an error may be gone at the next try. A success that is no answer is a gateway's page. */
    boolean mayPass() {
        return status < 300
                || (status >= 500 && !StorageReplies.isDenial(status))
                || saysSlowDown()
                || PASSING_ERRORS.contains(code());
    }

    String code() {
        Matcher error = ERROR.matcher(new String(body, UTF_8));
        return error.find() ? error.group(1) : "";
    }

    String detail() {
        if (status < 300 && code().isEmpty()) {
            return "without the ETag, headers or body of storage's own reply, so it may be a gateway's page";
        }
        Matcher error = ERROR.matcher(new String(body, UTF_8));
        return error.find() && error.group(2) != null ? error.group(1) + ": " + error.group(2) : code();
    }

    /** A gateway's error page can come with 200 too. A listing is parsed. */
    private boolean isSuccess(S3Request request) {
        Iterable<String> names = Iterables.transform(headers, Map.Entry::getKey);
        if (request.method().equals(HttpMethod.DELETE)) {
            return StorageReplies.confirmsDeletion(status, names, headers::get) && body.length == 0;
        } else if (request.method().equals(HttpMethod.POST)) {
            return DeleteObjects.isResult(this);
        } else if (request.method().equals(HttpMethod.PUT)) {
            // Its type says nothing: some stores call their empty reply HTML.
            return StorageReplies.isStorages(names, headers::get)
                    && body.length == 0
                    && (request.length() == 0 || !StorageReplies.describesEmptyFile(headers::get));
        }
        return StorageReplies.showsFile(names, headers::get) || !request.query().isEmpty();
    }

    private boolean findsNothing(HttpMethod method) {
        return status == 404
                ? method.equals(HttpMethod.HEAD) || (code().equals("NoSuchKey") && !method.equals(HttpMethod.PUT))
                : status == PAST_THE_END && code().equals("InvalidRange");
    }
}
