// The open holds and bars, and what places, lifts or revokes one.

/** @import {Hold, Status} from "./api.js" */
/** @import {Row} from "./dom.js" */
import * as api from "./api.js";
import { openReceipt, receiptLink } from "./dialog.js";
import { age, byId, counted, fieldsOf, fill, make, MAX_ROWS, messageOf, named, show, targetCells } from "./dom.js";

const form = /** @type {HTMLFormElement} */ (byId("place-hold"));

/** @type {{after?: number, holds?: Hold[], error?: string, version?: string, lapses?: number, busy?: boolean}} */
let listing = {};

/** The page stands still while the browser asks a question. */
let onAnswered = () => {};

/** @param {() => void} afterQuestion */
export function startHolds(afterQuestion) {
  onAnswered = afterQuestion;
  byId("more-holds").onclick = () => {
    listing = { after: hasMore() ? listing.holds?.[MAX_ROWS - 1].id : 0 };
  };
  form.onsubmit = async (event) => {
    event.preventDefault();
    const fields = Object.fromEntries(Object.entries(fieldsOf(form)).map(([name, value]) => [name.replace("hold-", ""), value]));
    const bar = event.submitter?.id === "bar";
    const refusal = whyNot(fields, bar);
    if (refusal) return show("holds-error", refusal);
    const question = bar ? barQuestion(fields) : `Stop ${access(fields)}, until this hold is lifted?`;
    if (await act(confirm(question), () => api.place(bar ? "bars" : "holds", fields))) form.reset();
  };
}

/** What the node would refuse, so that nobody is asked in vain. @param {Hold["target"]} target @param {boolean} bar @returns {string} */
function whyNot({ patient, app, scope }, bar) {
  if (bar && (patient || scope || !app)) return "Only a whole app can be barred, so name an app and nothing else.";
  if (!patient && !app) return "Name a patient or an app.";
  if (scope && !(patient && app)) return "A scope needs both a patient and an app.";
  return patient || api.hasRole("admin") ? "" : "Holding a whole app needs the role admin, which this token lacks.";
}

/** @param {Hold["target"]} target @returns {string} */
const barQuestion = (target) => `Revoke ${access(target)}, and bar the app from new grants? The revoke cannot be undone.`;

const hasMore = () => (listing.holds?.length ?? 0) > MAX_ROWS;

export function forgetHolds() {
  form.reset();
  listing = {};
}

/** @param {Status} status */
export async function refreshHolds(status) {
  const mine = listing;
  // Every change to the holds takes a position.
  const version = api.receiptsVersion(status);
  const { lapses } = api.contact;
  if (!status.holds?.open) listing = {};
  if (!status.holds?.open || mine.busy || (mine.version === version && mine.lapses === lapses)) return;
  mine.busy = true;
  try {
    const { holds } = await api.holds(mine.after ?? 0, MAX_ROWS + 1);
    Object.assign(mine, mine.after && !holds.length ? { after: 0, holds } : { holds, error: undefined, version, lapses });
  } catch (error) {
    const lasting = error instanceof api.Refusal && error.status < 408;
    Object.assign(mine, { holds: undefined, error: messageOf(error), version: lasting ? version : undefined, lapses });
  }
  mine.busy = false;
}

/** @param {Status} status @param {boolean} current */
export function drawHolds(status, current) {
  const { holds } = status;
  form.hidden = !api.hasRole("revoke");
  byId("bar").hidden = !api.hasRole("admin");
  const listed = current && listing.lapses === api.contact.lapses ? (listing.holds ?? []) : [];
  const oldest = holds?.oldest ? `, the oldest for ${age(holds.oldest)}` : "";
  show("holds-note", current && holds?.open ? `${kinds(holds.open, listed)} open${oldest}` : "");
  const recovery = current ? api.unfinishedRecovery(status) : undefined;
  show("recovery", recovery ? ofRecovery(recovery) : "");
  fill("holds", listed.slice(0, MAX_ROWS), row, current && holds ? ifEmpty(holds, Boolean(recovery)) : "Unknown.");
  byId("more-holds").hidden = !hasMore() && !listing.after;
  show("more-holds", hasMore() ? "Later holds" : "Back to the oldest");
}

/** @param {number} open @param {Hold[]} listed @returns {string} */
function kinds(open, listed) {
  if (listed.length !== open) return open === 1 ? "1 hold or bar" : `${counted(open, "hold")} or bars`;
  const bars = listed.filter((each) => each.bar).length;
  return [open > bars && counted(open - bars, "hold"), bars && counted(bars, "bar")].filter(Boolean).join(" and ");
}

/** @param {api.Recovered} state @returns {HTMLElement} */
function ofRecovery({ recovery, open, unconfirmed }) {
  const next = open ? '"fenceline recover confirm" frees them.' : 'Nothing is granted until "fenceline recover apply" has run.';
  return make("span", {}, "Recovery ", receiptLink(recovery.id), `holds ${counted(unconfirmed, "unconfirmed grant")}. ${next}`);
}

/** @param {NonNullable<Status["holds"]>} holds @param {boolean} recovering @returns {string} */
function ifEmpty({ stage, open }, recovering) {
  if (stage === "off") return 'The log takes no holds until "fenceline hold fleet-upgraded" is run.';
  if (!open) return recovering ? "There is no other hold." : "No access is on hold.";
  return listing.error ? `Cannot list them: ${listing.error}.` : "Loading.";
}

/** @param {Hold} hold @returns {Row} */
function row({ id, target, bar, placed, case: name, reason, requester, needs_admin: needsAdmin }) {
  /** @param {api.Closing} how @param {string} label @param {string} question */
  const button = (how, label, question) =>
    make("button", { className: "link", ariaLabel: `${label} hold ${id}`, onclick: () => closeHold(how, id, question) }, label);
  const mayRevoke = !bar && (target.patient || api.hasRole("admin"));
  const buttons = [button("lift", "Lift", `Lift ${bar ? "bar" : "hold"} ${id}, on ${access(target)}?`)];
  if (mayRevoke) buttons.push(button("revoke", "Revoke", `Revoke ${access(target)}? That cannot be undone.`));
  if (mayRevoke && !target.patient) buttons.push(button("revoke?bar=true", "Bar", barQuestion(target)));
  const cells = [receiptLink(id), bar ? "bar" : "hold", age(placed), ...targetCells(target), named(name), named(reason), requester];
  const mayClose = api.hasRole("revoke") && (!needsAdmin || api.hasRole("admin"));
  return { key: id, cells: [...cells, make("span", {}, ...(mayClose ? buttons : []))] };
}

/** @param {Hold["target"]} target @returns {string} */
function access(target) {
  const part = (/** @type {"patient" | "app" | "scope"} */ name) => (target[name] ? `${name} ${JSON.stringify(target[name])}` : `EVERY ${name}`);
  return `the access of ${part("app")} to ${part("patient")}, in ${part("scope")}`;
}

/** @param {api.Closing} how @param {number} id @param {string} question */
function closeHold(how, id, question) {
  const reason = prompt(`${question}\n\nThe reason, if you want one in the receipt:`);
  void act(reason !== null, () => api.closeHold(how, id, reason?.trim() ?? ""));
}

/** Follows a question, and shows the receipt. @param {boolean} agreed @param {() => Promise<api.Receipt>} request @returns {Promise<boolean>} */
async function act(agreed, request) {
  onAnswered();
  if (!agreed) return false;
  show("holds-error", "");
  try {
    openReceipt((await request()).id);
    return true;
  } catch (error) {
    const refused = error instanceof api.Refusal && error.status < 500;
    show("holds-error", `${refused ? "Refused" : "It may or may not have been done, so try again"}: ${messageOf(error)}.`);
    return false;
  }
}
