import { findingPill } from "./health.js";
import { card, count, facts, get, grid, h, link, pager, pill, tableLink, tablePath, time, visible, withQuery } from "./page.js";

/** Each row takes a request to its table's owner. */
const PAGE = 25;

/** The tables that ask for `waybill upkeep`, worst first, and what it is doing with each. */
export async function upkeep(route, gaps) {
  const offset = Number(route.offset ?? 0);
  const { ranking } = await get(withQuery("/v1/table-health", { upkeep: "all", offset: route.offset, limit: PAGE + 1 }));
  const rows = await Promise.all(ranking.slice(0, PAGE).map(async (table) => ({ table, state: await stateOf(table).catch(() => null) })));
  const unread = rows.filter(({ state }) => !state).length;
  if (unread) gaps.push(`The upkeep of ${count(unread)} of these tables could not be read.`);
  const of = (describe) => ({ state }) => (state ? describe(state) : "–");
  return [card("Upkeep", "the tables that ask for it, worst first", grid(rows, [
    ["Table", ({ table }) => tableLink(table)],
    ["Findings", ({ table }) => table.findings.map(findingPill)],
    ["Data files", ({ table }) => count(table["data-files"]), true],
    ["Now", of(now)],
    ["Last run", of(lastRun)],
  ], "No table that you may read asks for upkeep. The property waybill.profile=streaming does."), pager(
    offset > 0 && link({ ...route, offset: Math.max(0, offset - PAGE) }, "Previous page"),
    ranking.length > PAGE && link({ ...route, offset: offset + PAGE }, "Next page")))];
}

const stateOf = async (table) => get(`${tablePath(table.namespace.join("\x1f"), table.name)}/upkeep`);

/** For a table's own page. */
export const upkeepCard = (state) =>
  state?.enabled && card("Compaction", "by waybill upkeep", facts([["Now", now(state)], ["Last run", lastRun(state)]]));

function now({ running, pauses }) {
  const lines = pauses.map((pause) =>
    h("div", {}, pill("paused", "warn"), `${pause.principal ? `by ${visible(pause.principal)} ` : ""}until ${time(pause["ends-at-ms"])}`));
  if (running) lines.push(h("div", {}, pill("running", "cool"), `on ${visible(running.worker)}. ${running.progress}`));
  return lines.length ? lines : "Idle";
}

const lastRun = ({ "last-run": run }) =>
  (run ? [h("div", {}, h("b", {}, run.outcome), ` at ${time(run["at-ms"])}`), h("div", { class: "faint" }, run.detail)] : "Never");
