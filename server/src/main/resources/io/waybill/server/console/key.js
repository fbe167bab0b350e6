import { card, code, facts, get, h, link, pill, segment, tableLink, time } from "./page.js";

const OUTCOMES = {
  committed: ["good", "It took effect, once. A retry gets the same answer."],
  refused: ["warn", "It did not take effect, and never will under this key."],
  "cannot-tell": ["warn", "It was not applied under this key, but its files may be live. Keep them, and look at the table."],
  unseen: ["cool", "None of your requests with this key has been decided. One may still be on its way. Only an admin of the catalog sees other principals' keys."],
  expired: ["bad", "The key is too old for its outcome to be known. A retry is refused."],
};

export async function key(route, gaps) {
  const record = await get(`/v1/keys/${segment(route.key)}`);
  const [tone, meaning] = OUTCOMES[record.outcome];
  const decided = record["decided-at-ms"];
  return [card("Idempotency key", "", facts([
    ["Key", code(route.key)],
    ["Principal", record.principal],
    ["Outcome", [pill(record.outcome, tone), meaning]],
    ["Decided", decided && time(decided)],
    ["Tables", record["table-uuid"] ? await tablesOf(record, gaps) : record.table ? tableLink(record.table) : decided && "The key's record names none."],
    ["Snapshot", record["snapshot-id"] && code(record["snapshot-id"])],
    ["Sequence number", record["sequence-number"]],
    ["HTTP status", record.status],
    ["Reason", record.message],
  ]))];
}

/** A key's record has only the UUID of its first table. The events of that moment name all that the caller may read. */
async function tablesOf({ "table-uuid": uuid, "snapshot-id": snapshot, "decided-at-ms": decided }, gaps) {
  const { events } = await get(`/v1/events?since-ms=${decided}`, 10).catch(() => ({ events: [] }));
  const [own, rival] = events.filter((event) =>
    event["table-uuid"] === uuid && event["time-ms"] === decided && (snapshot == null || event["snapshot-id"] === snapshot));
  if (!own || rival) {
    gaps.push("This commit's events were not found, so only its first table is known.");
    return link({ view: "tables", q: uuid }, uuid);
  }
  return events.filter((event) => event === own || (own.transaction && event.transaction === own.transaction)).map((event) =>
    h("div", {}, tableLink(event, { uuid: event["table-uuid"], snapshot: event["snapshot-id"] ?? "" }), " ",
      h("span", { class: "faint" }, event.operation)));
}
