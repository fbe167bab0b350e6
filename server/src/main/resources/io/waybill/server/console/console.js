// Shows the view that the address names, and says how far it can be trusted.
import { health } from "./health.js";
import { key } from "./key.js";
import { overview } from "./overview.js";
import { addressOf, get, h, knownMembers, millis, nodeLink, prefix, Problem, time, warehouses } from "./page.js";
import { redraw } from "./redraw.js";
import { table } from "./table.js";
import { tables } from "./tables.js";
import { upkeep } from "./upkeep.js";

/**
 * A view takes the route, which it may make more exact, and a list, to which it adds a sentence for each thing that it
 * lacks. It returns elements.
 */
const VIEWS = new Map(Object.entries({ overview, tables, table, health, upkeep, key }));
const REFRESH_MS = 2000;
const [OVERVIEW_STALE_MS, OTHERS_STALE_MS] = [6000, 60_000];
const $ = (selector) => document.querySelector(selector);

/** The present visit to an address. An answer is drawn only if its request is still the visit's latest. */
let visit;

/** What the page says of the nodes' roles and states, and of trouble. */
const healthIn = (elements) =>
  elements.flatMap((element) => [...element.querySelectorAll(".pill, .verdict b")]).map((it) => it.textContent).join();

/** The last view goes at once, or a slow answer would leave it under the new address. */
function open() {
  const route = Object.fromEntries(new URLSearchParams(location.hash.slice(1)));
  visit = { route, hash: location.hash, view: VIEWS.get(route.view) ?? overview, gaps: [] };
  for (const tab of document.querySelectorAll("nav a")) {
    tab.classList.toggle("current", tab.dataset.view.split(" ").includes(visit.view.name));
    tab.href = addressOf(tab.dataset.view === "overview" ? {} : { view: tab.dataset.view.split(" ")[0] });
  }
  $("#search input").value = route.q ?? "";
  $("main").replaceChildren();
  load();
  offerWarehouses();
}

/** A cluster with one warehouse shows no choice. Neither does a failure, which the view reports. */
async function offerWarehouses() {
  const { warehouses: all = [] } = await get("/v1/admin/warehouses").catch(() => ({}));
  warehouses.clear();
  all.forEach((warehouse) => warehouses.set(warehouse.prefix, warehouse.name));
  const choice = $("#warehouse");
  choice.replaceChildren(...all.map((warehouse) => h("option", { value: warehouse.prefix }, warehouse.name)));
  choice.value = prefix();
  choice.hidden = !all.some((warehouse) => warehouse.prefix);
}

async function load() {
  const [request, gaps] = [Symbol(), []];
  Object.assign(visit, { request, loading: true });
  showStatus();
  const { content = [], error } = await visit.view(visit.route, gaps).then((content) => ({ content }), (error) => ({ error }));
  if (visit.request !== request) return;
  // An address that has just changed belongs to the next visit.
  if (visit.route.uuid && visit.hash === location.hash) {
    history.replaceState(null, "", "#" + new URLSearchParams(visit.route));
    visit.hash = location.hash;
  }
  // Redrawing would change a selection that the user is about to copy, or the target of a click that has begun.
  const selection = getSelection();
  const inUse = (!selection.isCollapsed && selection.containsNode($("main"), true)) || $("main").matches(":active");
  const [shown, next] = [[...$("main").children], content.filter(Boolean)];
  const held = visit.view === overview && inUse && !error && healthIn(shown) === healthIn(next);
  Object.assign(visit, { loading: false, held, error }, held || { gaps, shownAt: Date.now() });
  if (!held) redraw($("main"), next);
  $("#sign-in").hidden = ![401, 403, 431].includes(error?.status);
  $("#sign-in h2").textContent = error?.status === 403 ? "This page needs another token" : "This cluster needs a token";
  showStatus();
  if (visit.view === overview) setTimeout(() => visit.request === request && load(), REFRESH_MS);
}

/** Returns the page's state, its tone and its reason. */
function status({ view, shownAt, loading, paused, held, error, gaps }) {
  const live = view === overview;
  const age = Date.now() - shownAt;
  const asOf = shownAt ? `As of ${time(shownAt)}` : "Nothing has loaded";
  if (paused) return ["Paused", "warn", asOf];
  if (!shownAt || (loading && !live)) return ["Loading", "faint", ""];
  if (error) return ["Failed", "bad", live ? "Trying again" : asOf];
  if (held) return ["Paused", "warn", `${asOf}, while you select or click`];
  if (age > (live ? OVERVIEW_STALE_MS : OTHERS_STALE_MS)) return ["Stale", "warn", `${asOf}, ${millis(age)} ago`];
  if (gaps.length) return ["Partial", "warn", asOf];
  return live ? ["Live", "faint", asOf] : ["Loaded", "faint", asOf];
}

function showStatus() {
  const { view, paused, error, gaps } = visit;
  const [state, tone, reason] = status(visit);
  const say = (selector, text) => redraw($(selector), [new Text(text)]);
  say("#state", state);
  say("#since", reason);
  say("#pause", paused ? "Resume" : "Pause");
  say("#problem", error instanceof Problem ? error.message : `The console cannot show this page: ${error?.message}`);
  redraw($("#gaps"), gaps.map((gap) => h("li", {}, gap)));
  const members = error instanceof Problem && !(error.status < 500) ? knownMembers() : [];
  redraw($("#elsewhere"), [new Text("Open this page at"), ...members.map((node) => h("span", {}, nodeLink(node, node.id)))]);
  $("#elsewhere").hidden = members.length < 2;
  $("#sign-out").hidden = !sessionStorage.getItem("token");
  $("#state").className = `pill ${tone}`;
  $("#gaps").hidden = gaps.length === 0;
  $("#problem").hidden = !error;
  $("#pause").hidden = view !== overview;
  $("#refresh").hidden = view === overview;
  $("main").classList.toggle("stale", view === overview && state === "Stale");
}

function togglePause() {
  Object.assign(visit, { paused: !visit.paused, held: false, request: null });
  if (visit.paused) showStatus();
  else load();
}

function onSubmit(form, action) {
  $(form).addEventListener("submit", (event) => {
    event.preventDefault();
    action(event.target.elements[0].value.trim());
    open();
  });
}

const goTo = (route) => history.pushState(null, "", addressOf(route));
$("#warehouse").addEventListener("change", (event) => {
  goTo({ view: [health, upkeep].includes(visit.view) ? visit.view.name : "tables", prefix: event.target.value });
  open();
});
onSubmit("#search", (q) => goTo({ view: "tables", q }));
onSubmit("#lookup", (key) => goTo({ view: "key", key }));
onSubmit("#sign-in", (token) => {
  sessionStorage.setItem("token", token);
  $("#sign-in").reset();
});
$("#sign-out").addEventListener("click", () => {
  sessionStorage.clear();
  open();
});
$("#pause").addEventListener("click", togglePause);
$("#refresh").addEventListener("click", load);
addEventListener("hashchange", open);
document.addEventListener("visibilitychange", showStatus);
setInterval(showStatus, 1000);
open();
