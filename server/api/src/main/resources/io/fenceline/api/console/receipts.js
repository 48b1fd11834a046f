// The table of receipts: the latest ones, or a search's. Either is read again when it may have changed.

/** @import {Gap, Grant, GrantHistory, Page, Receipt, Status} from "./api.js" */
/** @import {Row} from "./dom.js" */
import * as api from "./api.js";
import { drawCase, refreshCase, selectCase } from "./case.js";
import { receiptLink } from "./dialog.js";
import { byId, duration, fieldsOf, fill, messageOf, recoveredCells, show, targetCells, toned } from "./dom.js";
import { weakGuardsAt } from "./fleet.js";
import { drawPatient } from "./patient.js";
import { endedOfSearch, endedState, liveAgain, outcome } from "./wording.js";

/**
 * A question, and its last answer. One that has been replaced is no longer drawn, however late it is answered.
 * @typedef {Page & {history?: GrantHistory, gaps?: Gap[]}} Answer
 * @typedef {{ask: (status: Status) => Promise<Answer>, page?: Answer, error?: string, version?: string, lapses?: number, busy?: boolean}} Listing
 */

const PAGE = 50;
const LATEST = 6;
const SAMPLE = 200;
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
    // The browser's own check would stop here, and leave the last answer under the new question.
    const invalid = form.querySelector("input:invalid")?.parentElement?.textContent?.trim();
    query = invalid ? {} : fieldsOf(form);
    for (const name of ["from", "until"]) if (query[name]) query[name] += ":00Z";
    selectCase(query, onSearch);
    shown = Object.keys(query).length ? listing(query, 0) : latest;
    if (invalid) shown = { ask: () => Promise.reject(new Error(`"${invalid}" is not finished, or not valid`)) };
    onSearch();
  };
  byId("more").onclick = ({ detail: clicks }) => {
    if (shown.page?.next === undefined || clicks > 1) return;
    shown = listing(query, shown.page.next);
    onSearch();
  };
  /** @type {HTMLElement} */ (document.querySelector("main")).addEventListener("focusin", ({ target }) => {
    const row = /** @type {Element} */ (target).closest("#receipts tr");
    focusedId = row instanceof HTMLElement ? Number(row.dataset.key) : 0;
  });
}

/** Drops every answer, and the search that was typed. */
export function forgetReceipts() {
  form.reset();
  query = {};
  selectCase(query, () => {});
  shown = Object.assign(latest, { page: undefined, version: undefined });
}

/** @param {Record<string, string>} fields @param {number} after @returns {Listing} */
function listing(fields, after) {
  const { id, patient, app, from, until } = fields;
  return {
    async ask() {
      if (id && Object.keys(fields).length > 1) throw new Error("an id names one receipt, so clear the other fields");
      if (from && until && Date.parse(from) >= Date.parse(until)) throw new Error('"From" must be before "Until"');
      if (id) {
        const receipt = await api.receipt(id);
        return { receipts: [receipt], closed: await api.closed(receipt) };
      }
      // A patient's grants are shown for all time, whatever the range.
      const gaps = await api.gaps(patient ? {} : { from, until });
      const page = { ...(await fullPage(fields, after, () => shown === this)), gaps };
      if (!patient) return page;
      // Asked second, so that it reflects every revoke on the page.
      return { ...page, history: await api.grantHistory(patient, app) };
    },
  };
}

/**
 * The API's pages may be short or empty. This looks one receipt ahead, so it offers a next page only if there is one.
 * @param {Record<string, unknown>} fields @param {number} start @param {() => boolean} isWanted @returns {Promise<Page>}
 */
async function fullPage(fields, start, isWanted) {
  /** @type {Receipt[]} */
  const found = [];
  /** @type {Page[]} */
  const pages = [];
  /** @type {number | undefined} */
  let after = start;
  while (after !== undefined && found.length <= PAGE && isWanted()) {
    const page = await api.search({ ...fields, after, limit: PAGE + 1 - found.length });
    found.push(...page.receipts.filter((receipt) => receipt.hold || !page.unaffected_by?.includes(receipt.id)));
    pages.push(page);
    after = page.next;
  }
  return {
    receipts: found.slice(0, PAGE),
    next: found.length > PAGE ? found[PAGE - 1].id : undefined,
    unaffected_by: pages.flatMap((page) => page.unaffected_by ?? []),
    perhaps_unaffected_by: pages.flatMap((page) => page.perhaps_unaffected_by ?? []),
    closed: pages.flatMap((page) => page.closed ?? []),
  };
}

/** Reads again whatever may have changed. @param {Status} status @param {() => void} onAnswer */
export function refreshReceipts(status, onAnswer) {
  for (const each of new Set([latest, shown])) void refresh(each, status).then((asked) => asked && onAnswer());
  void refreshCase(status).then((asked) => asked && onAnswer());
}

/** @param {Listing} each @param {Status} status @returns {Promise<boolean>} */
async function refresh(each, status) {
  const version = api.receiptsVersion(status);
  const settled = each !== latest && each.page?.next !== undefined && each.page.receipts.every((r) => r.completed && !api.opens(r));
  const { lapses } = api.contact;
  // A grant can be granted again, or get another end, without any receipt.
  if (each.busy || ((settled || each.version === version) && !each.page?.history && each.lapses === lapses)) return false;
  each.busy = true;
  try {
    Object.assign(each, { page: await each.ask(status), error: undefined, version, lapses });
  } catch (error) {
    const lasting = error instanceof api.Refusal && error.status < 408;
    Object.assign(each, { page: undefined, error: messageOf(error), version: lasting ? version : undefined, lapses });
  }
  each.busy = false;
  return true;
}

/** @param {Status} status @param {boolean} confirmed whether the status is current */
export function drawReceipts(status, confirmed) {
  const current = confirmed && (!shown.page || shown.lapses === api.contact.lapses);
  const found = shown.page?.receipts ?? [];
  if (shown === latest && shown.page) {
    const pushedOut = drawn.filter((r) => r.id === focusedId && r.completed && r.id < (found[0]?.id ?? 0));
    drawn = [...pushedOut, ...found.filter((r, i) => i >= found.length - LATEST || r.id === focusedId)].reverse();
  } else {
    drawn = found;
  }
  const history = shown.page?.history;
  drawPatient(history, query, current);
  drawCase(confirmed);
  byId("found").hidden = byId("patient").hidden && byId("case").hidden;
  fill("receipts", drawn, (receipt) => row(receipt, history, current), ifEmpty(status, current));
  show("search-error", shown !== latest && shown.error ? `Cannot search: ${shown.error}.` : "");
  show("search-note", shown.page ? [caveat(current), ...(shown.page.gaps ?? []).map((gap) => gap.text)].join(" ").trim() : "");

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
  return "No receipt matches.";
}

/** What the table leaves out. @param {boolean} current @returns {string} */
function caveat(current) {
  if (!current) return "These were read before contact was lost. Later receipts are missing.";
  if (shown === latest || query.patient || !query.app) return "";
  return "Revokes of a whole patient are left out, though one may have ended grants to this app. Add the patient to see them.";
}

/** @param {Receipt} receipt @param {GrantHistory | undefined} history if a patient was searched for @param {boolean} current @returns {Row} */
function row(receipt, history, current) {
  const grants = (history?.grants ?? []).filter(({ target }) => !query.scope || wordsOf(target.scope) === wordsOf(query.scope));
  const wider = history && api.revokes(receipt) && /** @type {const} */ (["patient", "app", "scope"]).some((part) => query[part] && !receipt.target[part]);
  const ended = wider ? endedOfSearch(receipt, grants, history.omitted_through) : endedOrHeld(receipt);
  const again = receipt.completed ? liveAgain(grants.filter((grant) => mayHaveEnded(receipt, grant))) : "";
  const closed = shown.page?.closed?.find(({ hold }) => hold === receipt.id);
  const verdict = outcome(receipt, current, weakGuardsAt(receipt.registry_version), again, closed);
  const millis = api.took(receipt);
  const cells = [
    receiptLink(receipt.id),
    receipt.accepted.latest.slice(0, 23).replace("T", " "),
    ...(api.isOfRecovery(receipt) ? recoveredCells(receipt.hold?.covered ?? 0) : targetCells(receipt.target)),
    receipt.requester,
    toned(again ? { ...ended, tone: "faint" } : ended),
    toned(ended.tone === "warn" ? { ...verdict, tone: "warn" } : verdict),
    millis === undefined || receipt.hold?.action === "lift" ? "" : duration(api.stoppedWithin(receipt)),
    millis === undefined ? "" : duration(millis),
  ];
  return { key: receipt.id, cells };
}

/** A hold that names no patient may have covered nothing of this one. @param {Receipt} receipt @returns {import("./dom.js").State} */
function endedOrHeld(receipt) {
  const { tone, text } = endedState(receipt);
  if (shown.page?.unaffected_by?.includes(receipt.id)) return { tone, text: `${text}, and of none that you searched for` };
  const doubted = shown.page?.perhaps_unaffected_by?.includes(receipt.id);
  return { tone, text: doubted ? `${text}, and perhaps of none that you searched for` : text };
}

/** @param {Receipt} receipt @param {Grant} grant @returns {boolean} */
const mayHaveEnded = ({ id }, grant) => grant.ended_by.includes(id) || grant.perhaps_ended_by.includes(id);

/** A scope is a set of words. @param {string} scope @returns {string} */
const wordsOf = (scope) => [...new Set(scope.normalize().split(" "))].filter(Boolean).sort().join(" ");
