// Where commits' time goes.
import { grid, h, millis, sum, svg } from "./page.js";

const STAGES = [
  ["queue", "Queueing for a core or the table", "plum"],
  ["fetch", "Reading from storage", "sand"],
  ["decide", "Building the next version", "good"],
  ["upload", "Writing to storage", "sand"],
  // An entry is committed only once its voters' marks are in storage.
  ["log", "Waiting for the log and storage", "cool"],
  ["reply", "Replying", "good"],
];

/** The mean commit's time in each stage over some seconds, in order. There are none if no commit ended in them. */
export function stagesOf(seconds) {
  const commits = sum(seconds, (s) => s.stages.commits);
  if (commits === 0) return [];
  const atOwner = STAGES.map(([id, name, tone]) => ({ name, tone, ms: sum(seconds, (s) => s.stages.micros[id] ?? 0) / commits / 1000 }));
  // No stopwatch travels between nodes, so the way there is what the receiving nodes timed beyond the owners.
  const rest = sum(seconds, (s) => s["answer-ms"]) / commits - sum(atOwner, (stage) => stage.ms);
  const all = [{ name: "Reaching the table's owner", tone: "plum", ms: Math.max(0, rest) }, ...atOwner];
  return all.map((stage) => ({ ...stage, percent: Math.round((100 * stage.ms) / sum(all, (it) => it.ms)) }));
}

export const stageBars = (stages, whenEmpty) => h("div", { class: "stages" }, grid(stages, [
  ["Stage", (stage) => stage.name],
  ["", (stage) => svg("svg", { class: `bar ${stage.tone}`, "aria-hidden": true }, svg("rect", { width: `${stage.percent}%`, height: "100%", rx: 2 }))],
  ["Time", (stage) => millis(stage.ms), true],
  ["Share", (stage) => `${stage.percent}%`, true],
], whenEmpty));
