// Says in words what is wrong with the cluster, causes before their effects.
import { count, fullName, h, millis, sum, visible } from "./page.js";

/** For each of a node's vitals: the time from which it is trouble, that trouble's name, and what was timed. */
export const VITALS = {
  "storage-ms": [200, "Storage is slow.", "A request to it takes"],
  "disk-ms": [50, "A disk is slow.", "A sync of the log takes"],
  "core-wait-ms": [100, "Cores are short.", "Requests wait for one for"],
};
export const SLOW_COMMIT_MS = 1000;
export const LOW_WEIGHT = 50;
const ARCHIVE_BEHIND_SECONDS = 10;
const MOST_NAMED = 3;
const [MANY_TURNED_DOWN, SHARE_TURNED_DOWN] = [5, 0.1];

/** For how many milliseconds a node has been without storage, or 0. Its time for a request is then an old one. */
export const silenceOf = (node) => 1000 * (node["storage-silence-seconds"] ?? 0);

const attempts = (tally) => tally.commits + tally.conflicts + tally.refusals;

/**
 * The tables at which many commits got a conflict, or a refusal, the worst first. The catalog cannot see a client give up,
 * but this is what comes before. One writer may fare so among many that land.
 */
function turningDown(tables, field) {
  const isMany = ({ tally }) => tally[field] >= MANY_TURNED_DOWN && tally[field] >= SHARE_TURNED_DOWN * attempts(tally);
  return tables.filter((table) => isMany(table) || table.writers.some(isMany)).sort((a, b) => b.tally[field] - a.tally[field]);
}

/** Returns a list of { tone, title, detail }. */
export function troubles({ nodes, tables, starving, principals = [] }, minute, p99, stages) {
  const found = [];
  const note = (tone, title, detail) => found.push({ tone, title, detail });
  const ofNodes = (isIll, describe, report) => nodes.some(isIll) && report(nodes.filter(isIll).map(describe));
  const list = (items) => new Intl.ListFormat("en").format(items);

  ofNodes(silenceOf, (node) => `${millis(silenceOf(node))} on ${node.id}`,
    (all) => note("bad", "Storage does not answer.", `It has been silent for ${list(all)}. The log needs it too, for its marks.`));
  ofNodes((node) => node.state !== "ready", (node) => `${node.id}: ${node.state}.`,
    (all) => note("bad", "Not every node is ready.", all.join(" ")));
  if (!nodes.some((node) => node.role === "leader")) note("bad", "This node knows of no leader.", "Its commits wait for one.");
  for (const [field, [limit, title, timed]] of Object.entries(VITALS)) {
    const isCurrent = (node) => field !== "storage-ms" || !silenceOf(node);
    ofNodes((node) => isCurrent(node) && node.vitals?.[field] >= limit, (node) => `${millis(node.vitals[field])} on ${node.id}`,
      (all) => note("warn", title, `${timed} ${list(all)}.`));
  }
  ofNodes((node) => node.state === "ready" && node.vitals?.weight < LOW_WEIGHT, (node) => `${node.vitals.weight} on ${node.id}`,
    (all) => note("warn", "A node is slow or has just come back.", `The weight is ${list(all)}, of 100, so others own more tables.`));
  const lags = nodes.map((node) => node["archive-lag-seconds"]).filter((lag) => lag != null);
  if (lags.length && Math.min(...lags) > ARCHIVE_BEHIND_SECONDS) {
    note("warn", "The archive is behind.", `It trails the log by ${millis(1000 * Math.min(...lags))}.`);
  }
  if (p99 >= SLOW_COMMIT_MS) {
    const [most] = stages.toSorted((a, b) => b.ms - a.ms);
    note("warn", "Commits are slow.", `In the last minute the 99th percentile was ${millis(p99)}.${most ? ` ${most.name} took ${most.percent}% of their time.` : ""}`);
  }
  for (const [field, tone, title, status] of [["failed", "bad", "Requests have failed.", "5xx"], ["shed", "warn", "Requests were turned away.", "429"]]) {
    const some = sum(minute, (second) => second[field]);
    if (some) note(tone, title, `${count(some)} of ${count(sum(minute, (second) => second.requests))} got a ${status} in the last minute.`);
  }
  const capped = principals.filter((use) => use["over-quota"] > 0).map(({ name }) => visible(name) || "anonymous callers");
  if (capped.length) {
    const some = capped.length > MOST_NAMED ? [...capped.slice(0, MOST_NAMED), "others"] : capped;
    note("warn", "A quota is used up.", `In the last minute requests of ${list(some)} got a 429 for one.`);
  }
  for (const [field, title, what, meaning] of [
    ["conflicts", "Commits are losing races.", "got a conflict", "A writer that runs out of retries gives up."],
    ["refusals", "Commits are being refused.", "were refused", "Their writers were told why."],
  ]) {
    const [worst, ...others] = turningDown(tables, field);
    if (!worst) continue;
    const more = others.length ? `, and many at ${count(others.length)} more` : "";
    note("warn", title,
      `In the last minute ${count(worst.tally[field])} of ${count(attempts(worst.tally))} at ${fullName(worst)} ${what}${more}. ${meaning}`);
  }
  if (starving.length) {
    const [worst] = starving;
    note("warn", starving.length > 1 ? "Writers are starving." : "A writer is starving.",
      `${worst.writer} has lost ${count(worst.conflicts)} times in a row at ${fullName(worst)}.`);
  }
  return found;
}

export function verdict(found) {
  const lines = found.length ? found : [{ tone: "good", title: "No trouble.", detail: "Every node is ready and quick. In the last minute no request failed, and no busy table turned many commits down." }];
  const worst = lines.find((line) => line.tone === "bad") ?? lines[0];
  return h("section", { class: `card verdict ${worst.tone}`, "data-key": "verdict" },
    lines.map(({ tone, title, detail }) => h("p", {}, h("b", { class: tone }, title), " ", detail)));
}
