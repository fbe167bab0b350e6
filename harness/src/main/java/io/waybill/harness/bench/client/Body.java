package io.waybill.harness.bench.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.zip.GZIPInputStream;

/** A reply's body as it travelled. It is inflated only as far as someone reads. */
record Body(byte[] bytes, boolean gzipped) {
    InputStream open() throws IOException {
        InputStream raw = new ByteArrayInputStream(bytes);
        return gzipped && bytes.length > 0 ? new GZIPInputStream(raw, 4096) : raw;
    }

    String text() {
        try (InputStream in = open()) {
            return new String(in.readAllBytes(), UTF_8);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
