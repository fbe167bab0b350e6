package io.waybill.harness.faults.history;

/** A broken promise, and what shows it. */
public record Violation(Promise promise, String evidence) {}
