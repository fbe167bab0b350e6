package io.waybill.harness.bench.report;

import static java.util.stream.Collectors.joining;

import com.google.common.html.HtmlEscapers;
import com.google.errorprone.annotations.FormatMethod;
import io.waybill.harness.bench.report.Timeline.Point;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.DoubleUnaryOperator;
import java.util.function.Function;
import java.util.stream.DoubleStream;
import org.jspecify.annotations.Nullable;

/** A report as one page that needs no script and no network: throughput and latency over time, faults marked. */
public record Html(Report report) {
    private static final int WIDTH = 1000;
    private static final int HEIGHT = 240;

    private record Series(String name, String colour, Function<Point, @Nullable Double> value) {}

    private static final List<Series> RATES = List.of(
            new Series("commits offered", "#9aa3af", Point::offeredCommitsPerS),
            new Series("commits acknowledged", "#1f6feb", Point::commitsPerS),
            new Series("loads", "#1a7f37", Point::loadsPerS));
    private static final List<Series> LATENCIES = List.of(
            new Series("commit p50", "#1f6feb", Point::commitP50Ms),
            new Series("commit p99", "#bc4c00", Point::commitP99Ms),
            new Series("load p99", "#1a7f37", Point::loadP99Ms));

    public String page() {
        double most = report.timeline().stream()
                .flatMap(point -> RATES.stream().map(series -> series.value().apply(point)))
                .mapToDouble(Objects::requireNonNull)
                .reduce(4, Math::max);
        double unit = Math.pow(10, Math.floor(Math.log10(most / 4)));
        double step = Math.ceil(most / 4 / unit) * unit;
        return """
            <!doctype html>
            <html lang="en"><meta charset="utf-8"><title>%1$s</title>
            <style>
              body { font: 15px system-ui, sans-serif; color: #1c2430; max-width: 1120px; margin: 2em auto; padding: 0 1em }
              h2 { font-size: 1.05em; margin: 1.6em 0 0 } h2 span { font-weight: normal; margin-left: 1.2em }
              svg { font-size: 12px; fill: #5a6472 } pre { font-size: 12px; overflow-x: auto; margin-top: 2em }
              polyline { fill: none; stroke-width: 1.6 } line { stroke: #e2e5ea }
            </style>
            <h1>%1$s</h1>
            %2$s
            %3$s
            <pre>%4$s</pre>
            </html>
            """.formatted(
                        escape(report.workload()),
                        chart(
                                "Operations a second",
                                RATES,
                                DoubleStream.of(0, 1, 2, 3, 4).map(n -> n * step),
                                rate -> rate / (4 * step)),
                        chart(
                                "Milliseconds from due (giving up is at the top)",
                                LATENCIES,
                                DoubleStream.of(1, 10, 100, 1e3, 1e4),
                                ms -> (Math.log10(ms) + 0.5) / 5),
                        escape(Text.of(report)));
    }

    /** @param height maps a value to its share of the chart's height */
    private String chart(String title, List<Series> lines, DoubleStream ticks, DoubleUnaryOperator height) {
        DoubleUnaryOperator y = value -> HEIGHT * (1 - Math.clamp(height.applyAsDouble(value), 0, 1));
        StringBuilder svg = new StringBuilder("<h2>" + title);
        lines.forEach(series -> svg.append(format("<span style='color:%s'>%s</span>", series.colour(), series.name())));
        svg.append(format(
                "</h2><svg role='img' aria-label='%s' viewBox='-60 -22 %d %d'>", title, WIDTH + 90, HEIGHT + 46));
        svg.append(band(0, report.warmupS(), "#f1f2f4", "warm-up"));
        report.faults()
                .forEach(fault ->
                        svg.append(band(fault.atS(), fault.forS(), "#fde3e1", fault.action() + " " + fault.target())));
        ticks.forEach(tick -> svg.append(format(
                "<line x2='%d' y1='%.1f' y2='%<.1f'/><text x='-8' y='%<.1f' dy='4' text-anchor='end'>%,.0f</text>",
                WIDTH, y.applyAsDouble(tick), tick)));
        for (int at = 0; at <= seconds(); at += Math.ceilDiv(seconds(), 50) * 5) {
            svg.append(format("<text x='%.1f' y='%d' text-anchor='middle'>%d s</text>", x(at), HEIGHT + 18, at));
        }
        lines.forEach(series ->
                svg.append(format("<polyline stroke='%s' points='%s'/>", series.colour(), points(series, y))));
        return svg.append("</svg>").toString();
    }

    private String points(Series series, DoubleUnaryOperator y) {
        return report.timeline().stream()
                .map(point -> {
                    Double value = series.value().apply(point);
                    return value == null ? "" : format("%.1f,%.1f ", x(point.atS()), y.applyAsDouble(value));
                })
                .collect(joining());
    }

    private String band(double from, double length, String colour, String label) {
        double width = Math.max(2, Math.min(x(length), WIDTH - x(from)));
        return length == 0 && from == 0
                ? ""
                : format(
                        "<rect x='%.1f' width='%.1f' height='%d' fill='%s'/><text x='%1$.1f' y='-7'>%s</text>",
                        x(from), width, HEIGHT, colour, label);
    }

    private int seconds() {
        return report.timeline().isEmpty()
                ? 1
                : Math.max(1, report.timeline().getLast().atS());
    }

    private double x(double at) {
        return WIDTH * at / seconds();
    }

    @FormatMethod
    private static String format(String format, Object... values) {
        return String.format(Locale.ROOT, format, values);
    }

    private static String escape(String text) {
        return HtmlEscapers.htmlEscaper().escape(text);
    }
}
