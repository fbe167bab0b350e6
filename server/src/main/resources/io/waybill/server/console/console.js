// Shows the view that the address names.
import { health } from "./health.js";
import { overview } from "./overview.js";
import { card, code, facts, get, pill, Problem, segment, time } from "./page.js";
import { table, tables } from "./tables.js";

const VIEWS = new Map(Object.entries({ overview, tables, table, health, key }));
const OUTCOMES = {
  committed: ["good", "It took effect, once. A retry gets the same answer."],
  refused: ["warn", "It did not take effect, and never will under this key."],
  unseen: ["cool", "None of your requests with this key has been decided. One may still be on its way. Only an admin of the catalog sees other principals' keys."],
  expired: ["bad", "The key is too old for its outcome to be known. A retry is refused."],
};
const $ = (selector) => document.querySelector(selector);
let visit = 0;

async function key(route) {
  const record = await get(`/v1/keys/${segment(route.key)}`);
  const [tone, meaning] = OUTCOMES[record.outcome];
  return [card("Idempotency key", "", facts([
    ["Key", code(route.key)],
    ["Principal", record.principal],
    ["Outcome", [pill(record.outcome, tone), meaning]],
    ["Decided", record["decided-at-ms"] && time(record["decided-at-ms"])],
    ["Snapshot", record["snapshot-id"] && code(record["snapshot-id"])],
    ["Sequence number", record["sequence-number"]],
    ["HTTP status", record.status],
    ["Reason", record.message],
  ]))];
}

/** What the page says of the nodes' roles and states. */
const healthIn = (elements) => elements.flatMap((element) => [...element.querySelectorAll(".pill")]).map((it) => it.textContent).join();

/** The last view goes at once, or a slow answer would leave it under the new address. */
function open() {
  $("main").replaceChildren();
  $("#problem").hidden = true;
  show(++visit);
}

async function show(thisVisit) {
  const route = Object.fromEntries(new URLSearchParams(location.hash.slice(1)));
  const view = VIEWS.get(route.view) ?? overview;
  const { content = [], error } = await view(route).then((content) => ({ content }), (error) => ({ error }));
  if (thisVisit !== visit) return;
  for (const tab of document.querySelectorAll("nav a")) {
    tab.classList.toggle("current", tab.dataset.view.split(" ").includes(view.name));
  }
  $("#sign-in").hidden = ![401, 403, 431].includes(error?.status);
  $("#problem").hidden = !error;
  $("#problem").textContent = error instanceof Problem ? error.message : `The console cannot show this page: ${error?.message}`;
  // Redrawing would drop a selection that the user is about to copy, or a click that has begun.
  const inUse = !getSelection().isCollapsed || $("main").matches(":active");
  const [shown, next] = [[...$("main").children], content.filter(Boolean)];
  if (!inUse || error || shown.length === 0 || healthIn(shown) !== healthIn(next)) $("main").replaceChildren(...next);
  if (view === overview) setTimeout(() => thisVisit === visit && show(thisVisit), 2000);
}

function onSubmit(form, action) {
  $(form).addEventListener("submit", (event) => {
    event.preventDefault();
    action(event.target.elements[0].value.trim());
    open();
  });
}

onSubmit("#lookup", (key) => history.pushState(null, "", "#" + new URLSearchParams({ view: "key", key })));
onSubmit("#sign-in", (token) => sessionStorage.setItem("token", token));
addEventListener("hashchange", open);
open();
