import { card, count, get, grid, h, link, pager, pill, tableLink, tile, tiles, withQuery } from "./page.js";

const PAGE = 100;
const TONES = { "metadata-limit": "bad", unknown: "cool" };
const toneOf = (finding) => TONES[finding] ?? "warn";
export const findingPill = ({ finding }) => pill(finding, toneOf(finding));

/** The tables that need upkeep, or those with one finding. */
export async function health(route) {
  const [finding, offset] = [route.finding, Number(route.offset ?? 0)];
  // One row more tells whether there is another page.
  const { tables, findings, ranking } = await get(withQuery("/v1/table-health", { finding, offset: route.offset, limit: PAGE + 1 }));
  const page = ranking.slice(0, PAGE);
  const shown = offset && page.length ? `${count(offset + 1)} to ${count(offset + page.length)}` : count(page.length);
  return [
    tiles(...Object.entries(findings).map(([name, number]) =>
      tile(link({ view: "health", finding: name }, name), count(number), number ? toneOf(name) : ""))),
    card(finding || "Tables that need upkeep", `the worst ${shown} of ${count(tables)} tables`, grid(page, [
      ["Table", (table) => tableLink(table)],
      ["Findings", (table) => table.findings.map((it) => h("div", {}, findingPill(it), it.detail))],
      ["Remedies", (table) => [...new Set(table.findings.map((it) => it.remedy))].map((remedy) => h("div", {}, remedy))],
      ["Score", (table) => table.score, true],
    ], "None."), pager(
      offset > 0 && link({ ...route, offset: Math.max(0, offset - PAGE) }, "Previous page"),
      ranking.length > PAGE && link({ ...route, offset: offset + PAGE }, "Next page"))),
  ];
}
