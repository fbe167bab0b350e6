import { chart } from "./chart.js";
import { bytes, card, code, count, getOverview, grid, h, link, millis, nodeLink, pair, pill, rate, sum, tableLink, tile, tiles, visible, warehouses } from "./page.js";
import { stageBars, stagesOf } from "./stages.js";
import { LOW_WEIGHT, silenceOf, SLOW_COMMIT_MS, troubles, verdict, VITALS } from "./trouble.js";

const marked = (text, isTrouble) => h("span", { class: isTrouble ? "warn" : "" }, text);

const TALLY = [
  ["Commits", ({ tally }) => count(tally.commits), true],
  ["Conflicts", ({ tally }) => marked(count(tally.conflicts), tally.conflicts), true],
  ["Refusals", ({ tally }) => marked(count(tally.refusals), tally.refusals), true],
  ["Replays", ({ tally }) => count(tally.replays), true],
  ["Longest wait", ({ tally }) => millis(tally["longest-wait-ms"]), true],
];

const USE = [
  ["Requests", (use) => rate(use.requests), true],
  ["Overloaded", (use) => marked(rate(use.overloaded), use.overloaded), true],
  ["Over quota", (use) => marked(rate(use["over-quota"]), use["over-quota"]), true],
];

export async function overview(_, gaps) {
  // A node without a majority or storage takes up to eight seconds, and one that hangs must not stay green for much longer.
  const cluster = await getOverview(10);
  const { nodes, seconds, tables, starving } = cluster;
  gaps.push(...unheard(nodes));
  const minute = seconds.slice(0, 60);
  // On a quiet cluster the last ten seconds may have no commit to judge by.
  const lately = minute.filter((second) =>
    [second.commits, second["answer-ms"], second.stages.commits, ...Object.values(second.stages.micros)].some(Boolean)).slice(0, 10);
  // A commit that hangs is in no figure yet, so those of the commits before it would describe a healthy cluster.
  const stands = !nodes.some((node) => node.state === "ready");
  const [landed, stages] = stands ? [null, []] : [cluster.latency, stagesOf(lately)];
  const p99 = landed?.["p99-ms"];
  const found = troubles(cluster, minute, p99, stagesOf(minute));
  const line = (name, tone, value) => ({ name, tone, values: seconds.map(value) });
  const latency = (field) => (second) => (second.commits ? second[field] : null);
  // A red line along zero would look like trouble.
  const spikes = (field) => (second, age) => (seconds.slice(Math.max(0, age - 1), age + 2).some((near) => near[field]) ? second[field] : null);
  const waits = tables.flatMap((table) => table.writers.map((writer) => ({ ...writer, table })));
  waits.sort((a, b) => b.tally["longest-wait-ms"] - a.tally["longest-wait-ms"]);
  return [
    // Without every node's figures, finding no trouble does not show that there is none.
    (found.length > 0 || gaps.length === 0) && verdict(found),
    headline(nodes, seconds.slice(0, 10), p99, found.length + gaps.length === 0),
    pair(
      card("Commit rate", "per second, all nodes",
        chart([line("Commits", "good", (s) => s.commits), line("Conflicts", "warn", (s) => s.conflicts)], count)),
      card("Commit latency", `at the slowest node${landed ? `; the minute's longest took ${millis(landed["max-ms"])}` : ""}`,
        chart([line("Median", "good", latency("p50-ms")), line("99th percentile", "cool", latency("p99-ms"))], millis))),
    pair(
      card("Failures", seconds.some((s) => s.failed || s.shed) ? "per second, of all clients' requests" : "none reported",
        chart([line("Failed (5xx)", "bad", spikes("failed")), line("Turned away (429)", "warn", spikes("shed"))], count)),
      card("Where commits' time goes", stages.length ? `lately ${millis(sum(stages, (stage) => stage.ms))} on average` : "",
        stageBars(stages, stands ? "No node is ready, so no commit can land." : "No commit ended in the last minute."))),
    card("Members", "", members(nodes)),
    starvingWriters(starving),
    callers(cluster),
    card("Busiest tables", "last minute",
      grid(tables.slice(0, 10), [["Table", tableLink], ...TALLY],
        minute.some((second) => second.commits) ? "Tables are counted every five seconds." : "No commits in the last minute.")),
    card("Longest waits", "last minute, from a writer's first attempt through any conflicts",
      writers(waits.slice(0, 5), [["Table", (writer) => tableLink(writer.table)]])),
  ];
}

/** A sentence for each node whose figures are missing. */
export const unheard = (nodes) => nodes.filter((node) => !node.vitals).map((node) =>
  `${node.id} did not report, so its latest requests and its tables' writers are missing.`);

export const writers = (rows, more = []) =>
  grid(rows, [["Writer", (writer) => code(writer.name)], ...more, ...TALLY], "No writers were seen in the last minute.");

export const starvingWriters = (rows) => rows.length > 0 && card("Starving writers", "no commit since these conflicts", grid(rows, [
  ["Writer", (row) => code(row.writer)],
  ["Table", tableLink],
  ["Conflicts in a row", (row) => marked(count(row.conflicts), true), true],
  ["First attempt", (row) => `${millis(row["waited-ms"])} ago`, true],
  ["Last attempt", (row) => `${millis(row["silent-ms"])} ago`, true],
]));

function callers({ principals = [], warehouses: busiest = [] }) {
  const [note, none] = ["each second, over the last minute", "No requests in the last minute."];
  const warehouseLink = ({ name }) => {
    const [prefix] = [...warehouses].find(([, known]) => known === name) ?? [];
    return prefix == null ? name : link({ view: "tables", prefix }, name);
  };
  return pair(
    card("Costliest principals", note, grid(principals.slice(0, 10), [
      ["Principal", ({ name }) => (name ? code(visible(name)) : "Anonymous")],
      ["Cores", (use) => use.cores.toFixed(2), true],
      ["Bytes", (use) => bytes(use.bytes), true],
      ...USE,
    ], none)),
    card("Busiest warehouses", note, grid(busiest.slice(0, 10), [["Warehouse", warehouseLink], ...USE], none)));
}

function headline(nodes, recent, p99, isWell) {
  const perSecond = (field) => sum(recent, (second) => second[field]) / recent.length;
  const rateTile = (name, field, tone) => tile(`${name} a second`, rate(perSecond(field)), perSecond(field) ? tone : "");
  const ready = nodes.filter((node) => node.state === "ready").length;
  return tiles(
    tile("nodes ready", `${ready} of ${nodes.length}`, ready < nodes.length ? "bad" : isWell ? "good" : ""),
    rateTile("commits", "commits"),
    rateTile("conflicts", "conflicts"),
    tile("commit p99 (1 min)", millis(p99), p99 >= SLOW_COMMIT_MS ? "warn" : ""),
    rateTile("5xx", "failed", "bad"),
    rateTile("429s", "shed", "warn"));
}

function members(nodes) {
  const vital = (field) => ({ vitals }) => marked(millis(vitals?.[field]), vitals?.[field] >= VITALS[field][0]);
  return grid(nodes, [
    ["Node", (node) => [h("b", {}, node.id), node.zone ? h("span", { class: "faint" }, ` ${node.zone}`) : null]],
    ["Address", (node) => nodeLink(node, code(node.uri))],
    ["Role", (node) => (node.role === "leader" ? pill("leader", "cool") : node.role)],
    ["State", (node) => pill(node.state, node.state === "ready" ? "good" : "bad")],
    ["Storage", (node) => (silenceOf(node) ? h("span", { class: "bad" }, `silent for ${millis(silenceOf(node))}`) : vital("storage-ms")(node)), true],
    ["Log sync", vital("disk-ms"), true],
    ["Core wait", vital("core-wait-ms"), true],
    ["Weight", ({ vitals }) => marked(count(vitals?.weight), vitals?.weight < LOW_WEIGHT), true],
    ["Term", (node) => count(node.term), true],
    ["Log position", (node) => count(node.applied), true],
    ["Lag", (node) => count(node.lag), true],
  ], "This node has not been added to a cluster yet.");
}
