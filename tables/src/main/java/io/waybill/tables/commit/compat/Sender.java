package io.waybill.tables.commit.compat;

/**
 * What a request shows of the library that sent it, which deletes files by rules of its own.
 *
 * @param library its {@code X-Client-Version} header
 */
public record Sender(String library, boolean sendsKey) {
    private static final String JAVA = "Apache Iceberg";

    /** Iceberg's Java library sends keys from 1.11 on. Before that it cleans up after a create's 503, even a proxy's. */
    public boolean deletesCreate() {
        return library.startsWith(JAVA) && !sendsKey;
    }

    /** From 1.10 on, its expiry looks for live files if the history has a gap. Before that a gap misleads it. */
    public boolean cleansUpBrokenChains() {
        return library.startsWith(JAVA) && !cleansUpByRefs();
    }

    /** See {@link io.waybill.tables.state.HeadTag}. Release 1.9.0 gives its version as "unspecified". */
    public boolean cleansUpByRefs() {
        return library.matches(JAVA + " (0\\.|1\\.\\d\\.|unspecified).*");
    }
}
