package io.waybill.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import io.waybill.protocol.Problem;
import java.net.URLDecoder;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Decodes the parts of a URL strictly, so that two different names never become one. */
public final class Urls {
    private Urls() {}

    /** Reads a query or a form. */
    public static Map<String, String> parameters(@Nullable String encoded) {
        Map<String, String> parameters = new HashMap<>();
        if (encoded != null) {
            for (int start = 0, end; start < encoded.length(); start = end + 1) {
                end = indexOrEnd(encoded, '&', start, encoded.length());
                int equals = indexOrEnd(encoded, '=', start, end);
                if (start < end) {
                    parameters.put(
                            decode(encoded.substring(start, equals), true),
                            equals == end ? "" : decode(encoded.substring(equals + 1, end), true));
                }
            }
        }
        return parameters;
    }

    /** Each character of {@code encoded} is one byte from the wire, so UTF-8 that was sent unescaped works too. */
    public static String decode(String encoded, boolean plusIsSpace) {
        if (isPlain(encoded)) {
            return encoded;
        }
        try {
            String bytes = URLDecoder.decode(plusIsSpace ? encoded : encoded.replace("+", "%2B"), ISO_8859_1);
            return UTF_8.newDecoder()
                    .decode(ByteBuffer.wrap(bytes.getBytes(ISO_8859_1)))
                    .toString();
        } catch (IllegalArgumentException | CharacterCodingException e) {
            throw new Rejection(Problem.BAD_REQUEST, "The URL is not percent-encoded UTF-8");
        }
    }

    private static boolean isPlain(String encoded) {
        for (int i = 0; i < encoded.length(); i++) {
            char next = encoded.charAt(i);
            if (next == '%' || next == '+' || next > Ascii.MAX) {
                return false;
            }
        }
        return true;
    }

    static int indexOrEnd(String text, char wanted, int from, int end) {
        int index = text.indexOf(wanted, from, end);
        return index < 0 ? end : index;
    }
}
