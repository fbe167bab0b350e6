import { findingPill } from "./health.js";
import { starvingWriters, unheard, writers } from "./overview.js";
import { bytes, card, code, count, facts, get, getOverview, grid, h, link, pager, pair, pill, prefix, Problem, tablePath, tile, tiles, time, visible, withQuery } from "./page.js";
import { trail } from "./tables.js";
import { upkeepCard } from "./upkeep.js";

const PAGE = 100;

/** One table. Its history starts at the route's cursor or snapshot, or else at the newest snapshot. */
export async function table(route, gaps) {
  const { namespace, name, path, metadata, sizes, alterations = [] } = await find(route);
  const here = { view: "table", namespace, name, uuid: metadata["table-uuid"] };
  Object.assign(route, here);
  const pageOf = (start, limit) => get(withQuery(`${path}/history`, { ...start, limit, principals: true }));
  const lacking = (part) => (error) => void gaps.push(`${part} could not be read. ${error.message}`);
  const currentId = metadata.refs.main?.["snapshot-id"];
  // Snapshots that have landed since would stand above main, as they do after a rollback.
  const start = route.cursor ? { cursor: route.cursor } : { snapshot: route.snapshot || metadata.snapshots.at(-1)?.["snapshot-id"] };
  const [current, page, upkeep, compaction, cluster] = await Promise.all([
    // After a rollback, or many commits to another branch, the current snapshot is not among the newest.
    currentId == null ? null : pageOf({ snapshot: `${currentId}` }, 1).then(({ entries }) => entries[0], lacking("The current snapshot")),
    pageOf(start, PAGE).catch(lacking("The history")),
    get(withQuery("/v1/table-search", { namespace, name })).then(({ tables }) => tables[0], lacking("The table's health")),
    // No table has upkeep while a node runs 0.5.0.
    get(`${path}/upkeep`).catch((error) => (error.status === 422 ? null : lacking("The table's upkeep")(error))),
    // Reading a table takes a smaller grant than reading everyone's activity.
    getOverview(5).catch((error) => (error.status === 403 ? null : lacking("The writers")(error))),
  ]);
  gaps.push(...unheard(cluster?.nodes ?? []));
  const isThis = (other) => (other.prefix ?? "") === prefix() && other.name === name && other.namespace.join("\x1f") === namespace;
  const activity = cluster?.tables.find(isThis);
  const total = (field) => (currentId == null ? 0 : current?.summary?.[`total-${field}`]);
  return [
    trail(namespace, visible(name)),
    tiles(
      tile("rows in data files", count(total("records"))),
      tile("data files", count(total("data-files"))),
      tile("delete files", count(total("delete-files"))),
      tile("in those files", bytes(total("files-size"))),
      tile("manifests", count(upkeep?.manifests)),
      tile("snapshots", count(sizes.snapshots))),
    upkeep?.findings.length > 0 && card("Needs upkeep", "", grid(upkeep.findings, [
      ["Finding", findingPill], ["Detail", (it) => it.detail], ["Remedy", (it) => it.remedy]])),
    upkeepCard(compaction),
    starvingWriters(cluster?.starving.filter(isThis) ?? []),
    pair(card("Table", "", facts([
      ["Current snapshot", currentId == null ? "None" : [
        link({ ...here, snapshot: currentId }, code(currentId)),
        current && h("div", { class: "faint" }, `${current.summary?.operation ?? "made"} at ${time(current["timestamp-ms"])}`)]],
      ["Last change", time(metadata["last-updated-ms"])],
      ["Upkeep", upkeep && (upkeep.managed ? [pill("managed", "good"), "by the catalog"] : "Not managed")],
      ["Partitioned by", terms(metadata, metadata["partition-specs"].find((it) => it["spec-id"] === metadata["default-spec-id"]))],
      ["Sorted by", terms(metadata, metadata["sort-orders"].find((it) => it["order-id"] === metadata["default-sort-order-id"]))],
      ["Location", code(metadata.location)],
      ["UUID", code(metadata["table-uuid"])],
      ["Format version", metadata["format-version"]],
      ...Object.entries(metadata.properties ?? {}).map(([key, value]) => [key, code(value)]),
    ])), card("Schema", "", schema(metadata))),
    page && history(page, metadata.refs, sizes.snapshots, here, route),
    alterations.length > 0 && card("Who changed what", "the latest changes to columns, properties and refs", changes(alterations)),
    activity && card("Writers", "last minute, longest wait first", writers(activity.writers)),
  ];
}

/** A link from the past has the table's UUID, since its name may be gone or another table's by now. */
async function find(route) {
  if (!route.uuid) return read(route);
  const named = await read(route).catch(() => null);
  return named?.metadata["table-uuid"] === route.uuid ? named : read(await presentName(route));
}

async function read({ namespace, name }) {
  if (!namespace || !name) throw new Problem("This address names no table. Search for one by its name.");
  const path = tablePath(namespace, name);
  return { ...(await get(`${path}/changes?newest=${PAGE}`)), namespace, name, path };
}

async function presentName({ uuid, namespace, name }) {
  const { tables } = await get(withQuery("/v1/table-search", { q: uuid }));
  const names = tables.map((table) => ({ namespace: table.namespace.join("\x1f"), name: table.name }));
  if (names.length === 0) throw new Problem(`The table that was called ${name} has been dropped, or you may no longer read it.`);
  return names.find((it) => it.namespace === namespace && it.name === name) ?? names[0];
}

const currentSchema = (metadata) => metadata.schemas.find((candidate) => candidate["schema-id"] === metadata["current-schema-id"]);

/** A partition spec or sort order, as SQL would spell it. */
function terms(metadata, { fields }) {
  const columns = new Map(pathsIn(currentSchema(metadata)));
  const all = fields.filter(({ transform }) => transform !== "void").map((field) => {
    const column = columns.get(field["source-id"]) ?? `field ${field["source-id"]}`;
    const [name, width] = field.transform.split(/[[\]]/);
    const term = name === "identity" ? column : `${name}(${width ? `${width}, ` : ""}${column})`;
    return field.direction === "desc" ? `${term} desc` : term;
  });
  return all.length ? code(all.join(", ")) : "Nothing";
}

/** Each field's id and path, through nested structs. */
const pathsIn = (struct, prefix = "") =>
  (struct.fields ?? []).flatMap(({ id, name, type }) => [[id, prefix + name], ...pathsIn(type, `${prefix}${name}.`)]);

function schema(metadata) {
  return grid(currentSchema(metadata).fields, [
    ["Column", (field) => field.name],
    ["Type", (field) => code(typeName(field.type))],
    ["Required", (field) => (field.required ? "yes" : "no")],
    ["Comment", (field) => field.doc],
  ], "No columns.");
}

function typeName(type) {
  switch (type.type) {
    case "struct": return `struct<${type.fields.map((field) => `${field.name}: ${typeName(field.type)}`).join(", ")}>`;
    case "list": return `list<${typeName(type.element)}>`;
    case "map": return `map<${typeName(type.key)}, ${typeName(type.value)}>`;
    default: return type;
  }
}

function history({ entries, principals = {}, next }, refs, total, here, { cursor, snapshot: from }) {
  const refsAt = (id) => Object.keys(refs).filter((name) => refs[name]["snapshot-id"] === id).map((name) => pill(name, "cool"));
  const note = `${count(entries.length)} of ${count(total)} snapshots, ${from ? `from ${from} back` : cursor ? "older ones" : "newest first"}`;
  return card("History", note, grid(entries, [
    ["Sequence", (snapshot) => count(snapshot["sequence-number"])],
    ["Snapshot", (snapshot) => [code(snapshot["snapshot-id"]), ...refsAt(snapshot["snapshot-id"])]],
    ["Time", (snapshot) => time(snapshot["timestamp-ms"])],
    ["Operation", (snapshot) => snapshot.summary?.operation],
    ["By", (snapshot) => principals[snapshot["snapshot-id"]] ?? "–"],
    ["Rows added", (snapshot) => count(snapshot.summary?.["added-records"]), true],
    ["Rows in all", (snapshot) => count(snapshot.summary?.["total-records"]), true],
    ["Data files", (snapshot) => count(snapshot.summary?.["total-data-files"]), true],
  ], cursor || from ? "That part of the history is no longer kept." : "No snapshots yet."), pager(
    (cursor || from) && link(here, "Newest snapshots"),
    next && link({ ...here, cursor: next }, "Older snapshots")));
}

function changes(alterations) {
  const describe = ({ action, subject, value }) =>
    h("div", {}, pill(action, action === "drop-column" ? "warn" : "faint"), code([subject, value].filter((it) => it != null).join(" → ")));
  return grid(alterations.toReversed(), [
    ["Time", (commit) => time(commit["time-ms"])],
    ["By", (commit) => commit.principal ?? "–"],
    ["Change", (commit) => commit.changes.map(describe)],
  ]);
}
