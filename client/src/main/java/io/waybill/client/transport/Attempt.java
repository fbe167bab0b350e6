package io.waybill.client.transport;

import java.net.URI;
import java.time.Duration;
import java.util.concurrent.CompletionStage;

/**
 * One sending of a call to one node.
 *
 * @param timeout how long the node may stay silent
 * @param abandoned completes if the node turns out to have failed, which should end the wait at once
 */
public record Attempt(URI node, Call call, Duration timeout, CompletionStage<Void> abandoned) {}
