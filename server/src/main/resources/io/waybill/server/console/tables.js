import { findingPill } from "./health.js";
import { bytes, card, count, get, grid, h, link, pager, pill, tableLink, visible, withQuery } from "./page.js";

const PAGE = 100;
const namespaceLink = (levels) => link({ view: "tables", namespace: levels.join("\x1f") }, visible(levels.at(-1)));

export function trail(namespace, ...last) {
  const levels = namespace ? namespace.split("\x1f") : [];
  const steps = [link({ view: "tables" }, "Catalog"), ...levels.map((_, i) => namespaceLink(levels.slice(0, i + 1))), ...last];
  return h("h1", {}, steps.map((step) => h("span", {}, step)));
}

/** One page of the tables in and below a namespace, or of those that a search finds, and one of its child namespaces. */
export async function tables(route) {
  const [found, children] = await Promise.all([matches(route), route.q ? null : namespaces(route)]);
  return [trail(route.namespace, ...(route.q ? [`“${route.q}”`] : [])), children, found];
}

async function namespaces(route) {
  const page = await get(`${withQuery("/v1/namespaces", { parent: route.namespace, pageSize: PAGE })}&pageToken=${encodeURIComponent(route.namespaces ?? "")}`);
  const next = page["next-page-token"];
  return page.namespaces.length > 0 && card("Namespaces", "", h("div", { class: "names" }, page.namespaces.map(namespaceLink)),
    pager(next && link({ ...route, namespaces: next }, "More namespaces")));
}

async function matches(route) {
  const offset = Number(route.offset ?? 0);
  // A name that was copied from a page has its dots escaped.
  const q = route.q?.replace(/\\([.\\])/g, "$1");
  const { matches, tables } = await get(withQuery("/v1/table-search", { namespace: route.namespace, q, offset: route.offset, limit: PAGE }));
  const end = offset + tables.length;
  return card("Tables", tables.length ? `${count(offset + 1)} to ${count(end)} of ${count(matches)}` : "", grid(tables, [
    ["Name", tableLink],
    ["Upkeep", (table) => [table.managed ? pill("managed", "good") : null, ...table.findings.map(findingPill)]],
    ["Data files", (table) => count(table["data-files"]), true],
    ["Delete files", (table) => count(table["delete-files"]), true],
    ["Size", (table) => bytes(table.bytes), true],
    ["Snapshots", (table) => count(table.snapshots), true],
  ], route.q ? "No table that you may read matches." : "None that you may read."), pager(
    offset > 0 && link({ ...route, offset: Math.max(0, offset - PAGE) }, "Previous page"),
    offset + PAGE < matches && link({ ...route, offset: offset + PAGE }, "Next page")));
}
