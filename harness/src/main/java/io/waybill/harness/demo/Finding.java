package io.waybill.harness.demo;

/** Whether one promise held, and how we know. */
record Finding(boolean held, String promise, String evidence) {}
