package io.waybill.ledger;

import java.util.function.BiFunction;

/**
 * Decodes something from rows, for {@link Rows#derive}. Keep each in a constant, since results are found by its identity.
 *
 * @param name spreads its results over the memory in the same way in every run
 * @param reader its result must depend only on the key and on what it reads, and never change, since all requests share it
 */
public record Derivation<K, V>(String name, BiFunction<Rows, K, V> reader) {}
