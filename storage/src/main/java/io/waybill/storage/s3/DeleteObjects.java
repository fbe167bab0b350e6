package io.waybill.storage.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.xml.XmlEscapers;
import java.util.List;
import java.util.stream.Collectors;

/** The bodies of the request that deletes many files at once, and of its reply. It is the client's only POST. */
final class DeleteObjects {
    static final int MAX_FILES = 1000;

    /** XML has no way to write most control characters, and parsers change or trim white space. */
    private static final CharMatcher PLAIN = CharMatcher.inRange('!', '~');

    private DeleteObjects() {}

    static boolean canName(S3Location file) {
        return PLAIN.matchesAllOf(file.key());
    }

    static byte[] body(List<S3Location> files) {
        return files.stream()
                .map(file -> "<Object><Key>" + XmlEscapers.xmlContentEscaper().escape(file.key()) + "</Key></Object>")
                .collect(Collectors.joining("", "<Delete><Quiet>true</Quiet>", "</Delete>"))
                .getBytes(UTF_8);
    }

    static boolean isResult(Response response) {
        return StorageReplies.isResult("DeleteResult", response.body());
    }

    /** A quiet request's result lists only the files that failed. */
    static boolean deletedAll(Response response) {
        return isResult(response) && !new String(response.body(), UTF_8).contains("<Error>");
    }
}
