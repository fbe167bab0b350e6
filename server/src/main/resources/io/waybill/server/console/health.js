import { card, count, get, grid, h, link, pill, tableLink, tile, tiles } from "./page.js";

const TONES = { "metadata-limit": "bad", unknown: "cool" };
const toneOf = (finding) => TONES[finding] ?? "warn";
export const findingPill = ({ finding }) => pill(finding, toneOf(finding));

/** The tables that need upkeep, or those with one finding. */
export async function health({ finding = "" }) {
  const { tables, findings, ranking } = await get(`/v1/table-health?${new URLSearchParams({ finding })}`);
  return [
    tiles(...Object.entries(findings).map(([name, number]) =>
      tile(link({ view: "health", finding: name }, name), count(number), number ? toneOf(name) : ""))),
    card(finding || "Tables that need upkeep", `the worst ${count(ranking.length)} of ${count(tables)} tables`, grid(ranking, [
      ["Table", (table) => tableLink(table)],
      ["Findings", (table) => table.findings.map((it) => h("div", {}, findingPill(it), it.detail))],
      ["Remedies", (table) => [...new Set(table.findings.map((it) => it.remedy))].map((remedy) => h("div", {}, remedy))],
      ["Score", (table) => table.score, true],
    ], "None.")),
  ];
}
