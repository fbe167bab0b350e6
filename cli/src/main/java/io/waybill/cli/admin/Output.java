package io.waybill.cli.admin;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.ObjectArrays;
import io.waybill.cli.Terminal;
import java.io.PrintWriter;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.stream.Stream;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Prints a command's result. A field whose name ends in "at-ms" is shown to people as a time. */
class Output {
    @Spec(Spec.Target.MIXEE)
    private CommandSpec command = CommandSpec.create();

    @Option(names = "--json", description = "Print JSON.")
    private boolean json;

    static ObjectNode object() {
        return JsonNodeFactory.instance.objectNode();
    }

    /** Prints an array of objects, one a line. */
    void table(JsonNode rows, String... fields) {
        List<List<String>> lines = new ArrayList<>();
        lines.add(Stream.of(fields)
                .map(field -> label(field).toUpperCase(Locale.ROOT))
                .toList());
        rows.forEach(row -> lines.add(
                Stream.of(fields).map(field -> text(field, row.path(field))).toList()));
        print(rows, lines);
    }

    /** Prints a table of nodes, with a last column for their zones if any has one. */
    void nodeTable(JsonNode nodes, String... fields) {
        tableWithAny("zone", nodes, fields);
    }

    /** Prints a table with a last column that is left out if no row has it. */
    void tableWithAny(String last, JsonNode rows, String... fields) {
        table(rows, rows.findValue(last) == null ? fields : ObjectArrays.concat(fields, last));
    }

    /** Prints a result that people read as a line of totals, and a table if it has rows. */
    void summary(JsonNode value, String totals, JsonNode rows, String... fields) {
        report(value, totals);
        if (!json && !rows.isEmpty()) {
            table(rows, fields);
        }
    }

    /** Prints a second table under the first, if it has rows. JSON is one value, so it is left out there. */
    void furtherTable(JsonNode rows, String... fields) {
        if (!json && !rows.isEmpty()) {
            command.commandLine().getOut().print('\n');
            table(rows, fields);
        }
    }

    /** Prints part of a result that may never end, one object a line. Returns false once the output is closed. */
    boolean lines(JsonNode objects, Function<JsonNode, String> asText) {
        PrintWriter out = command.commandLine().getOut();
        objects.forEach(object -> out.print(Terminal.safe(json ? object.toString() : asText.apply(object)) + '\n'));
        // The standard stream keeps a broken pipe to itself.
        return !out.checkError() && !System.out.checkError();
    }

    /** Prints an object, one field a line. */
    void fields(JsonNode object) {
        print(
                object,
                object.propertyStream()
                        .map(field -> List.of(label(field.getKey()), text(field.getKey(), field.getValue())))
                        .toList());
    }

    /** Prints an object as {@link #fields} does, but one of its fields as a table below. */
    void fieldsAndTable(ObjectNode object, String rows, String... columns) {
        fields(json ? object : object.deepCopy().without(rows));
        furtherTable(object.path(rows), columns);
    }

    /** Reports a change that has no other result. */
    void done(String message) {
        print(object().put("result", message), List.of(List.of(Terminal.safe(message))));
    }

    /** Prints a result that people read as prose. */
    void report(JsonNode value, String text) {
        print(value, text.lines().map(line -> List.of(Terminal.safe(line))).toList());
    }

    /** Says how a long command is getting on, on standard error so that the result stays apart. */
    void progress(String line) {
        command.commandLine().getErr().println(Terminal.safe(line));
    }

    private void print(JsonNode value, List<List<String>> lines) {
        PrintWriter out = command.commandLine().getOut();
        out.print(json ? escaped(value) : aligned(lines));
        out.flush();
    }

    /** JSON may hold some control characters raw, and spells them as a terminal's escapes do. */
    private static String escaped(JsonNode value) {
        return value.toPrettyString()
                .lines()
                .map(line -> Terminal.safe(line) + "\n")
                .collect(joining());
    }

    private static String aligned(List<List<String>> lines) {
        int[] widths = new int[lines.isEmpty() ? 0 : lines.getFirst().size()];
        for (List<String> line : lines) {
            for (int i = 0; i < widths.length; i++) {
                widths[i] = Math.max(widths[i], line.get(i).length());
            }
        }
        StringBuilder text = new StringBuilder();
        for (List<String> line : lines) {
            for (int i = 0; i < widths.length - 1; i++) {
                text.append(line.get(i)).repeat(' ', widths[i] - line.get(i).length() + 2);
            }
            text.append(line.getLast()).append('\n');
        }
        return text.toString();
    }

    private static String label(String field) {
        return field.replaceFirst("at-ms$", "at").replace('-', ' ');
    }

    private static String text(String field, JsonNode value) {
        if (value.isMissingNode() || value.isNull()) {
            return "-";
        }
        if (field.endsWith("at-ms")) {
            return Instant.ofEpochMilli(value.asLong()).toString();
        }
        return Terminal.safe(value.isValueNode() ? value.asText() : value.toString());
    }
}
