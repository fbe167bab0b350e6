package io.waybill.harness.faults.check;

import com.google.common.collect.Multiset;
import java.util.Map;
import java.util.function.Predicate;

/** The rows of each table after the run, and which files storage still has. */
public record FinalState(Map<String, Multiset<String>> rows, Predicate<String> fileExists) {}
