// The table of receipts: the latest ones, or a search's. Either is read again when it may have changed.

/** @import {Page, Receipt, Status} from "./api.js" */
/** @import {Row} from "./dom.js" */
import * as api from "./api.js";
import { receiptLink } from "./dialog.js";
import { byId, duration, fill, make, messageOf, show, toned } from "./dom.js";
import { endedState, outcome } from "./wording.js";

/**
 * A question, and its last answer. One that has been replaced is no longer drawn, however late it is answered.
 * @typedef {{ask: (status: Status) => Promise<Page>, page?: Page, error?: string, version?: string, busy?: boolean}} Listing
 */

const PAGE = 50;
const LATEST = 6;
const SAMPLE = 200;
const PADDING = /^[\s\p{Cf}]+|[\s\p{Cf}]+$/gu;
const form = /** @type {HTMLFormElement} */ (byId("search"));

/** @type {Listing} */
export const latest = {
  ask: (status) => api.search({ after: Math.max(0, status.position - SAMPLE), limit: SAMPLE }),
};
let shown = latest;
/** The last search's fields. @type {Record<string, string>} */
let query = {};
/** @type {Receipt[]} */
let drawn = [];
/** The receipt that the keyboard is on stays in the table when later ones would push it out. */
let focusedId = 0;

/** @param {() => void} onSearch */
export function startReceipts(onSearch) {
  form.onsubmit = (event) => {
    event.preventDefault();
    const fields = [...new FormData(form)].map(([name, value]) => [name, String(value).replace(PADDING, "")]);
    query = Object.fromEntries(fields.filter(([, value]) => value));
    for (const name of ["from", "until"]) if (query[name]) query[name] += ":00Z";
    shown = Object.keys(query).length ? listing(query, 0) : latest;
    onSearch();
  };
  byId("more").onclick = () => {
    if (shown.page?.next === undefined) return;
    shown = listing(query, shown.page.next);
    onSearch();
  };
  /** @type {HTMLElement} */ (document.querySelector("main")).addEventListener("focusin", ({ target }) => {
    const row = /** @type {Element} */ (target).closest("#receipts tr");
    focusedId = row instanceof HTMLElement ? Number(row.dataset.key) : 0;
  });
}

/** @param {Record<string, string>} fields @param {number} after @returns {Listing} */
function listing(fields, after) {
  const { id, from, until } = fields;
  return {
    async ask() {
      if (id && Object.keys(fields).length > 1) throw new Error("an id names one receipt, so clear the other fields");
      if (from && until && Date.parse(from) >= Date.parse(until)) throw new Error('"From" must be before "Until"');
      return id ? { receipts: [await api.receipt(id)] } : api.search({ ...fields, after, limit: PAGE });
    },
  };
}

/** Reads again whatever may have changed. @param {Status} status @param {() => void} onAnswer */
export function refreshReceipts(status, onAnswer) {
  for (const each of new Set([latest, shown])) void refresh(each, status).then((asked) => asked && onAnswer());
}

/** @param {Listing} each @param {Status} status @returns {Promise<boolean>} */
async function refresh(each, status) {
  const version = api.receiptsVersion(status);
  const settled = each !== latest && each.page?.next !== undefined && each.page.receipts.every((r) => r.completed);
  if (each.busy || settled || each.version === version) return false;
  each.busy = true;
  try {
    Object.assign(each, { page: await each.ask(status), error: undefined, version });
  } catch (error) {
    const lasting = error instanceof api.Refusal && error.status < 408;
    Object.assign(each, { page: undefined, error: messageOf(error), version: lasting ? version : undefined });
  }
  each.busy = false;
  return true;
}

/** @param {Status} status @param {boolean} current */
export function drawReceipts(status, current) {
  const found = shown.page?.receipts ?? [];
  if (shown === latest && shown.page) {
    const pushedOut = drawn.filter((r) => r.id === focusedId && r.completed && r.id < (found[0]?.id ?? 0));
    drawn = [...pushedOut, ...found.filter((r, i) => i >= found.length - LATEST || r.id === focusedId)].reverse();
  } else {
    drawn = found;
  }
  fill("receipts", drawn, (receipt) => row(receipt, current), ifEmpty(status, current));
  show("search-error", shown !== latest && shown.error ? `Cannot search: ${shown.error}.` : "");
  show("search-note", shown.page ? caveat(current) : "");

  const more = byId("more");
  const focused = document.activeElement === more;
  if (shown.page || shown.error || !focused) more.hidden = shown === latest || shown.page?.next === undefined;
  if (focused && more.hidden) byId("receipts").parentElement?.focus();
}

/** @param {Status} status @param {boolean} current @returns {string} */
function ifEmpty(status, current) {
  if (!current) return "Unknown.";
  if (shown.error) return shown === latest ? `Cannot list them: ${shown.error}.` : "";
  if (!shown.page) return shown === latest ? "Loading." : "Searching.";
  if (shown === latest) return status.revokes ? "Search to see earlier receipts." : "There has been no revoke yet.";
  return shown.page.next === undefined ? "No receipt matches." : "None so far; there is more to search.";
}

/** What the table leaves out. @param {boolean} current @returns {string} */
function caveat(current) {
  if (!current) return "These were read before contact was lost. Later receipts are missing.";
  if (shown === latest || Boolean(query.patient) === Boolean(query.app)) return "";
  return query.patient
    ? "Revokes of a whole app are left out, though one may have ended this patient's grants. Add the app to see them."
    : "Revokes of a whole patient are left out, though one may have ended grants to this app. Add the patient to see them.";
}

/** @param {Receipt} receipt @param {boolean} current @returns {Row} */
function row(receipt, current) {
  const millis = api.took(receipt);
  const { patient, app, scope } = receipt.target;
  const cells = [
    receiptLink(receipt.id),
    receipt.accepted.latest.slice(0, 23).replace("T", " "),
    part(patient, "every patient"),
    part(app, "every app"),
    part(scope, "every scope"),
    receipt.requester,
    toned(endedState(receipt)),
    toned(outcome(receipt, current)),
    millis === undefined ? "" : duration(api.stoppedWithin(receipt)),
    millis === undefined ? "" : duration(millis),
  ];
  return { key: receipt.id, cells };
}

/** An identifier has a box of its own, whatever its script and its spaces. @param {string | undefined} text @param {string} ifAbsent */
const part = (text, ifAbsent) =>
  text ? make("bdi", { className: "name" }, text) : make("i", { className: "faint" }, ifAbsent);
