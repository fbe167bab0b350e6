package io.waybill.storage.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.collect.Iterables;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The rules by which both S3 clients tell that a request is done or refused. A gateway's static page, which can have a 200 and
 * an ETag too, is neither: its request's outcome is unknown.
 */
final class StorageReplies {
    /** A web server makes its ETags of a file's time and size. */
    private static final Pattern DIGEST = Pattern.compile("(W/)?\"?\\p{XDigit}{32}(-\\d+)?\"?");

    private static final Pattern BLOB_SERVICES_ETAG = Pattern.compile("\"\\p{XDigit}{8}-1\"");

    private static final String MD5_OF_NOTHING = "d41d8cd98f00b204e9800998ecf8427e";

    private StorageReplies() {}

    static boolean isStorages(Iterable<String> names, Function<String, @Nullable String> header) {
        String etag = header.apply("etag");
        return etag != null
                && (Iterables.any(names, StorageReplies::isStoragesHeader)
                        || DIGEST.matcher(etag).matches()
                        || (BLOB_SERVICES_ETAG.matcher(etag).matches()
                                && "application/octet-stream".equals(header.apply("content-type"))));
    }

    /** CloudFront's do not count, since they are on its error pages as well. */
    private static boolean isStoragesHeader(String name) {
        return (hasPrefix(name, "x-amz-") && !hasPrefix(name, "x-amz-cf-")) || hasPrefix(name, "x-goog-");
    }

    private static boolean hasPrefix(String name, String prefix) {
        return name.regionMatches(true, 0, prefix, 0, prefix.length());
    }

    /** An empty page that a gateway keeps in S3 differs only in this from the reply to an upload. */
    static boolean describesEmptyFile(Function<String, @Nullable String> header) {
        String etag = header.apply("etag");
        return etag != null && Ascii.toLowerCase(etag).contains(MD5_OF_NOTHING);
    }

    /** Whether a failure is storage's own word that it has not carried a request out. A gateway's 502 or 504 is not. */
    static boolean isTurnedAway(int status) {
        return status != 502 && status != 504 && status >= 400;
    }

    /** Whether a request was refused before any work on it, as one that is not implemented is. Another 5xx or a timeout, 408 or 499, may have come after some. */
    static boolean isDenial(int status) {
        return (status / 100 == 4 && status != 408 && status != 499) || status == 501;
    }

    /** Whether a policy keeps a file from being read. A wrong key, an expired token and a gateway's 403 have other codes. */
    static boolean forbidsReading(int status, @Nullable String code) {
        return status == 403 && "AccessDenied".equals(code);
    }

    /** Whether a success says that a file is gone. S3 answers 204, which no page has. */
    static boolean confirmsDeletion(int status, Iterable<String> names, Function<String, @Nullable String> header) {
        return status == 204
                || (Iterables.any(names, StorageReplies::isStoragesHeader) && header.apply("etag") == null);
    }

    /** Whether the body of a success is the result that S3 gives, which has an element of this name. */
    static boolean isResult(String element, byte[] body) {
        return new String(body, UTF_8).contains("<" + element);
    }

    /**
     * Whether the reply to a GET or a HEAD describes a file. Stores that are also a file system give no ETag to a file that came
     * in that way. Its date then sets it apart from storage's other replies.
     */
    static boolean showsFile(Iterable<String> names, Function<String, @Nullable String> header) {
        return !isWebPage(header)
                && (isStorages(names, header)
                        || (header.apply("last-modified") != null
                                && Iterables.any(names, StorageReplies::isStoragesHeader)));
    }

    /** A gateway may keep its pages in S3. No file of a table is HTML. */
    private static boolean isWebPage(Function<String, @Nullable String> header) {
        String type = header.apply("content-type");
        return type != null && Ascii.toLowerCase(type).startsWith("text/html");
    }
}
