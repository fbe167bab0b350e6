import { h, svg } from "./page.js";

const [WIDTH, HEIGHT, LEFT, TOP, BOTTOM] = [560, 150, 52, 8, 130];

/** Draws series of { name, tone, values }, one value a second and the newest first. A null leaves a gap. */
export function chart(series, label) {
  const seconds = series[0].values.length - 1;
  const ceiling = roundUp(Math.max(1, ...series.flatMap((line) => line.values)));
  const x = (age) => WIDTH - ((WIDTH - LEFT) * age) / seconds;
  const y = (value) => BOTTOM - ((BOTTOM - TOP) * value) / ceiling;
  const level = (value) => [
    svg("line", { class: "rule", x1: LEFT, x2: WIDTH, y1: y(value), y2: y(value) }),
    svg("text", { x: LEFT - 8, y: y(value) + 4, "text-anchor": "end" }, label(value)),
  ];
  const path = (values) =>
    values.map((value, age) => (value == null ? "" : `${values[age - 1] == null ? "M" : "L"}${x(age)} ${y(value)}h0`)).join("");
  return [
    svg("svg", { class: "chart", viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: "img", "aria-label": series.map((line) => line.name).join(" and ") },
      [0, ceiling / 2, ceiling].flatMap(level),
      svg("text", { x: LEFT, y: HEIGHT - 3 }, "2 min ago"),
      svg("text", { x: WIDTH, y: HEIGHT - 3, "text-anchor": "end" }, "now"),
      series.toReversed().map((line) => svg("path", { class: line.tone, d: path(line.values) }))),
    h("p", { class: "legend" }, series.map((line) => h("span", { class: line.tone }, line.name))),
  ];
}

function roundUp(value) {
  const power = 10 ** Math.floor(Math.log10(value));
  return [2, 4, 6, 8, 10].map((step) => step * power).find((ceiling) => ceiling >= value);
}
