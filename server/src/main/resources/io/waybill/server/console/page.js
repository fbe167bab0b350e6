// What every view uses. Values reach the page only as text nodes and attributes, never as markup.

export function h(tag, attributes, ...children) {
  return fill(document.createElement(tag), attributes, children);
}

export function svg(tag, attributes, ...children) {
  return fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children.flat().filter((child) => child != null));
  return element;
}

/** The prefix of the warehouse that the address names. The first one's is empty. */
export const prefix = () => new URLSearchParams(location.hash.slice(1)).get("prefix") ?? "";

/** The names of the warehouses that the user may see, by prefix. */
export const warehouses = new Map();

/** A route stays in the present warehouse unless it names its own. */
export function addressOf({ prefix: chosen = prefix(), ...route }) {
  return "#" + new URLSearchParams(chosen ? { ...route, prefix: chosen } : route);
}

export const card = (title, note, ...body) =>
  h("section", { class: "card", "data-key": title }, h("h2", {}, title, h("small", {}, note)), ...body);

export const pair = (...cards) => h("div", { class: "pair", "data-key": cards[0].dataset.key }, cards);
export const tiles = (...all) => h("div", { class: "tiles", "data-key": "tiles" }, all);
export const tile = (name, value, tone = "") => h("div", { class: "card tile" }, h("b", { class: tone }, value), name);
export const faint = (...text) => h("p", { class: "empty" }, ...text);
export const pager = (...links) => h("p", { class: "pager" }, links.filter(Boolean));
export const sum = (items, value) => items.reduce((total, item) => total + value(item), 0);
export const pill = (text, tone) => h("span", { class: `pill ${tone}` }, text);
export const code = (text) => h("code", {}, text ?? "–");
export const link = (route, text) => h("a", { href: addressOf(route) }, text);
export const count = (n) => (n == null ? "–" : Math.round(Number(n)).toLocaleString("en"));
export const time = (ms) => new Date(Number(ms)).toJSON()?.replace("T", " ").replace(/\.\d+Z$/, " UTC") ?? `${ms} ms`;

export function millis(ms) {
  if (ms == null) return "–";
  if (ms >= 120_000) return `${count(ms / 60_000)} min`;
  return ms >= 1000 ? `${(ms / 1000).toFixed(ms < 10_000 ? 1 : 0)} s` : `${ms < 10 ? +ms.toFixed(1) : Math.round(ms)} ms`;
}

/** A rate above zero never reads as 0. */
export const rate = (n) => (n >= 10 ? count(n) : `${+n.toPrecision(2)}`);

export function bytes(n) {
  if (n == null) return "–";
  const power = Math.min(5, Math.floor(Math.log10(Math.max(1, n)) / 3));
  return `${+(n / 1000 ** power).toPrecision(3)} ${["B", "kB", "MB", "GB", "TB", "PB"][power]}`;
}

/** Spells out the characters that a browser would hide, or draw as a plain space. */
export const visible = (name) => name.replace(/(?! )[\p{Cc}\p{Cf}\p{Z}]|^ | $|(?<= ) /gu, (it) => `\\u{${it.codePointAt(0).toString(16)}}`);

/** As the command line spells it, with a backslash before each dot or backslash within a level. */
export const fullName = (table) => [...table.namespace, table.name].map((level) => visible(level.replace(/[.\\]/g, "\\$&"))).join(".");
export const tableLink = (table, more = {}) =>
  link({ view: "table", namespace: table.namespace.join("\x1f"), name: table.name, prefix: table.prefix, ...more },
    (table.prefix ? `${warehouses.get(table.prefix) ?? table.prefix}/` : "") + fullName(table));

/** A path with those of the parameters that have a value. */
export const withQuery = (path, parameters) =>
  `${path}?${Object.entries(parameters).filter(([, value]) => value).map(([name, value]) => `${name}=${encodeURIComponent(value)}`).join("&")}`;

/** Each column is [heading, row => cell], with a third item, true, if it holds numbers. */
export function grid(rows, columns, whenEmpty) {
  if (rows.length === 0) return faint(whenEmpty);
  const align = (numeric) => (numeric ? { class: "number" } : {});
  const head = h("tr", {}, columns.map(([heading, , numeric]) => h("th", align(numeric), heading)));
  const body = rows.map((row) => h("tr", {}, columns.map(([, cell, numeric]) => h("td", align(numeric), cell(row)))));
  return h("div", { class: "scroll" }, h("table", {}, h("thead", {}, head), h("tbody", {}, body)));
}

export const facts = (pairs) =>
  h("dl", {}, pairs.filter(([, value]) => value != null).flatMap(([name, value]) => [h("dt", {}, name), h("dd", {}, value)]));

/** A failure that is not the console's own. It has a status if the node answered. */
export class Problem extends Error {
  constructor(message, status) {
    super(message);
    this.status = status;
  }
}

/** A name as one part of a path. A browser takes . and .. for steps, however they are escaped. */
export function segment(name) {
  if (name === "." || name === "..") throw new Problem(`A browser cannot ask for the name "${name}". Use the command line.`);
  return encodeURIComponent(name);
}

/** The namespace has its levels joined as in a path. */
export const tablePath = (namespace, name) => `/v1/namespaces/${segment(namespace)}/tables/${segment(name)}`;

export async function get(path, seconds = 30) {
  const token = sessionStorage.getItem("token");
  if (token && !/^[!-~]{1,8000}$/.test(token)) throw new Problem("That is not a token.", 401);
  if (!/^(w-[0-9a-f]{16})?$/.test(prefix())) throw new Problem("This address names no warehouse.", 404);
  const headers = { ...(token && { Authorization: `Bearer ${token}` }), ...(prefix() && { "Waybill-Prefix": prefix() }) };
  let response, text;
  try {
    response = await fetch(path, { headers, signal: AbortSignal.timeout(seconds * 1000) });
    text = await response.text();
  } catch (error) {
    throw new Problem(`This node does not answer: ${error.message}`);
  }
  if (!response.ok) throw new Problem(reasonIn(text) ?? `The answer has the status ${response.status}.`, response.status);
  // Snapshot ids have 63 bits, and a JavaScript number would round them.
  return JSON.parse(text, (_, value, context) => (Number.isInteger(value) && !Number.isSafeInteger(value) ? context.source : value));
}

/** The cluster at a glance. The tab remembers its members, to offer them if this node stops answering. */
export async function getOverview(seconds) {
  const cluster = await get("/v1/admin/overview", seconds);
  sessionStorage.setItem("members", JSON.stringify(cluster.nodes.map(({ id, uri }) => ({ id, uri }))));
  return cluster;
}

export const knownMembers = () => JSON.parse(sessionStorage.getItem("members") ?? "[]");

/** A link to the present page at a node. Only a web address becomes one. */
export function nodeLink({ uri }, text) {
  return /^https?:\/\//.test(uri) ? h("a", { href: `${uri.replace(/\/$/, "")}/console/${location.hash}` }, text) : text;
}

/** A proxy's failures are not JSON. */
function reasonIn(text) {
  try {
    return JSON.parse(text).error.message;
  } catch {
    return null;
  }
}
