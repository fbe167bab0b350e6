package io.waybill.storage.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.HttpMethod;
import io.waybill.storage.s3.Connections.Response;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Tells {@link S3Client} what a response means: storage's answer, a request to slow down, or another error. */
final class Answers {
    private static final Pattern ERROR = Pattern.compile("<Code>([\\w.]+)</Code>\\s*(?:<Message>([^<]*))?");

    private static final Set<String> PASSING_ERRORS = Set.of("RequestTimeout", "OperationAborted");

    private Answers() {}

    /** The reply to a HEAD has no body in which to say so, and KMS says it with a 400. */
    static boolean saysSlowDown(Response response) {
        return response.status() == 503
                || response.status() == 429
                || (response.status() == 400 && codeOf(response).endsWith("ThrottlingException"));
    }

    static String codeOf(Response response) {
        Matcher error = ERROR.matcher(new String(response.body(), UTF_8));
        return error.find() ? error.group(1) : "";
    }

    static boolean isAnswer(S3Request request, Response response) {
        return isSuccess(request, response) || findsNothing(request.method(), response);
    }

    /** A gateway's error page can come with 200 too. A listing is parsed. */
    private static boolean isSuccess(S3Request request, Response response) {
        if (response.status() / 100 != 2) {
            return false;
        } else if (request.method().equals(HttpMethod.DELETE)) {
            return response.confirmsDeletion() && response.body().length == 0;
        } else if (request.method().equals(HttpMethod.POST)) {
            return DeleteObjects.isResult(response);
        } else if (request.method().equals(HttpMethod.PUT)) {
            // Its type says nothing: some stores call their empty reply HTML.
            return response.isStorages()
                    && response.body().length == 0
                    && (request.length() == 0 || !response.describesEmptyFile());
        }
        return response.showsFile() || !request.query().isEmpty();
    }

    private static boolean findsNothing(HttpMethod method, Response response) {
        String code = codeOf(response);
        return response.status() == 404
                ? method.equals(HttpMethod.HEAD) || (code.equals("NoSuchKey") && !method.equals(HttpMethod.PUT))
                : response.status() == S3Client.PAST_THE_END && code.equals("InvalidRange");
    }

    /** Whether an error may be gone at the next try. A success that is no answer is a gateway's page. */
    static boolean mayPass(Response error) {
        return error.status() < 300
                || (error.status() >= 500 && !StorageReplies.isDenial(error.status()))
                || saysSlowDown(error)
                || PASSING_ERRORS.contains(codeOf(error));
    }

    static String detailOf(Response response) {
        if (response.status() < 300 && codeOf(response).isEmpty()) {
            return "without the ETag, headers or body of storage's own reply, so it may be a gateway's page";
        }
        Matcher error = ERROR.matcher(new String(response.body(), UTF_8));
        return error.find() && error.group(2) != null ? error.group(1) + ": " + error.group(2) : codeOf(response);
    }
}
