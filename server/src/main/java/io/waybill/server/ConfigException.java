package io.waybill.server;

/** A mistake in a node's settings. The message names the key, and never a secret. */
public final class ConfigException extends IllegalArgumentException {
    private static final long serialVersionUID = 1;

    public ConfigException(String message) {
        super(message);
    }
}
