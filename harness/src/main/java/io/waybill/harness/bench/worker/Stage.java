package io.waybill.harness.bench.worker;

import io.waybill.harness.bench.client.Freshness;
import io.waybill.harness.bench.log.Findings;
import io.waybill.harness.bench.workload.Layout;
import org.apache.iceberg.io.FileIO;

/** What all operations of one process share. */
record Stage(Layout layout, FileIO io, RunClock clock, Freshness freshness, Findings breaches) {}
