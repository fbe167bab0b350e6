package io.waybill.harness.bench.workload;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import io.waybill.cli.Failure;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A JSON value that knows where in the file it stands, so that a complaint can name the place. */
record Value(JsonNode node, String path) {
    Value get(String field) {
        return new Value(node.path(field), path.isEmpty() ? field : path + "." + field);
    }

    /** Checks that this is an object with exactly these fields. */
    void expectFields(String... fields) {
        expectFields(List.of(), fields);
    }

    /** The same, where it may also have optional ones. */
    void expectFields(List<String> optional, String... required) {
        List<String> known =
                Stream.concat(Stream.of(required), optional.stream()).toList();
        for (String name : names()) {
            if (!known.contains(name)) {
                throw get(name).wrong("is not a known field; the fields are " + String.join(", ", known));
            }
        }
        for (String name : required) {
            if (!node.has(name)) {
                throw get(name).wrong("is missing");
            }
        }
    }

    /** An optional field's value. */
    <T> T or(T absent, Function<Value, T> read) {
        return node.isMissingNode() ? absent : read.apply(this);
    }

    String word() {
        expect(node.isTextual() && node.textValue().matches("\\w{1,40}"), "1 to 40 letters, digits or underscores");
        return node.textValue();
    }

    boolean flag() {
        expect(node.isBoolean(), "true or false");
        return node.booleanValue();
    }

    List<String> names() {
        expect(node.isObject(), "an object");
        return node.properties().stream().map(field -> field.getKey()).toList();
    }

    List<Value> items() {
        expect(node.isArray(), "a list");
        return IntStream.range(0, node.size())
                .mapToObj(index -> new Value(node.get(index), path + "[" + index + "]"))
                .toList();
    }

    List<Value> someItems() {
        expect(node.isArray() && !node.isEmpty(), "a list with at least one item");
        return items();
    }

    List<Value> pair(String shape) {
        expect(node.isArray() && node.size() == 2, shape);
        return items();
    }

    double number(double min, double max) {
        boolean fits = node.isNumber() && node.doubleValue() >= min && node.doubleValue() <= max;
        expect(fits, "a number from " + plain(min) + " to " + plain(max));
        return node.doubleValue();
    }

    long whole(long min, long max) {
        boolean whole = node.isNumber() && node.canConvertToExactIntegral() && node.canConvertToLong();
        expect(
                whole && node.longValue() >= min && node.longValue() <= max,
                "a whole number from " + min + " to " + max);
        return node.longValue();
    }

    String oneOf(List<String> choices) {
        expect(node.isTextual() && choices.contains(node.textValue()), "one of " + String.join(", ", choices));
        return node.textValue();
    }

    <E extends Enum<E>> E oneOf(E[] constants) {
        List<String> choices = Arrays.stream(constants).map(Workload::spell).toList();
        return constants[choices.indexOf(oneOf(choices))];
    }

    void expect(boolean holds, String what) {
        if (!holds) {
            String found = node.isMissingNode() ? "empty" : Ascii.truncate(node.toString(), 60, "...");
            throw wrong("must be " + what + ", but is " + found);
        }
    }

    Failure wrong(String complaint) {
        return new Failure((path.isEmpty() ? "the file" : path) + " " + complaint);
    }

    static String plain(double number) {
        return BigDecimal.valueOf(number).stripTrailingZeros().toPlainString();
    }
}
