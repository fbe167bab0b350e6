import { tableLink } from "./overview.js";
import { card, count, get, grid, h, link, pill } from "./page.js";

const TONES = { "metadata-limit": "bad", unknown: "cool" };
const toneOf = (finding) => TONES[finding] ?? "warn";

/** The tables that need upkeep, or those with one finding. */
export async function health({ finding = "" }) {
  const { tables, findings, ranking } = await get(`/v1/table-health?${new URLSearchParams({ finding })}`);
  const tiles = Object.entries(findings).map(([name, number]) =>
    h("div", { class: "card tile" }, h("b", { class: number ? toneOf(name) : "" }, count(number)), link({ view: "health", finding: name }, name)));
  return [
    h("div", { class: "tiles" }, tiles),
    card(finding || "Tables that need upkeep", `the worst ${count(ranking.length)} of ${count(tables)} tables`, grid(ranking, [
      ["Table", (table) => tableLink(table)],
      ["Findings", (table) => table.findings.map((it) => h("div", {}, pill(it.finding, toneOf(it.finding)), it.detail))],
      ["Remedies", (table) => [...new Set(table.findings.map((it) => it.remedy))].map((remedy) => h("div", {}, remedy))],
      ["Score", (table) => table.score, true],
    ], "None.")),
  ];
}
