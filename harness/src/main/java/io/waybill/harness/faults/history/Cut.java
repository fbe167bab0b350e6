package io.waybill.harness.faults.history;

import java.net.URI;

/** A time during which a node certainly could not reach a majority of the voters. */
public record Cut(URI node, long from, long to) {}
