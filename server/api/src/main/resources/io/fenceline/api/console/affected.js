// Counts and saves the patients of an app, or those whose grants a receipt or a case ended or stopped.

/** @import {AffectedGrant, AffectedPage, ListOf} from "./api.js" */
/** @import {State} from "./dom.js" */
import * as api from "./api.js";
import { byId, count, counted, fieldsOf, keep, messageOf, show, stem, toned } from "./dom.js";

/** @typedef {{grants: number, perhaps: number, patients: number, severalReceipts: boolean, last?: AffectedGrant}} Sum */

const form = /** @type {HTMLFormElement} */ (byId("affected"));
const TRIES = 30;
const RETRY_MILLIS = 500;
const HEADER = "\ufeffreceipt,patient,app,scope,status\r\n";

/** What a spreadsheet would run as a formula, or change as a number or a date. "fenceline affected" marks the same. */
const WORD =
  /^(?:true|false|[\d:]{1,8} ?[ap]m?|(?=.*\d)(?:\d{1,4}[ ./-]{0,2})?(?:jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]{0,6}(?:[ ,./-]{0,2}\d{1,4}){0,2}(?: [\d:]{3,8}(?: ?[ap]m)?)?)$/i;
const GUARDED = /^(?:Err:.*|[=+@#' \t-\r\uff1d\uff0b\uff0d\uff20-].*|(?![1-9]\d{0,10}$)[\d.($][\d.,:/%() eE+-]*)$/su;

/** Counts starts and stops, so that a list that was given up says and saves nothing. */
let run = 0;

export function startAffected() {
  byId("stop-list").onclick = () => stop({ tone: "faint", text: "Stopped. Nothing was saved." });
  form.oninput = () => byId("stop-list").hidden && stop();
  form.onsubmit = (event) => {
    event.preventDefault();
    const fields = Object.entries(fieldsOf(form)).map(([name, value]) => [name.replace("list-", ""), value]);
    if (fields.length !== 1) return stop({ tone: "bad", text: "Name one app, one receipt or one case." });
    void list(Object.fromEntries(fields), event.submitter?.id === "save-list");
  };
}

export function drawAffected() {
  byId("affected-card").hidden = !api.hasRole("audit");
}

export function forgetAffected() {
  form.reset();
  stop(byId("stop-list").hidden ? undefined : { tone: "bad", text: "The list was given up, since this node stopped answering. Nothing was saved." });
}

/** @param {State} [state] */
function stop(state) {
  run++;
  byId("stop-list").hidden = true;
  show("affected-state", state ? toned(state) : "");
}

/** @param {ListOf} of @param {boolean} saving */
async function list(of, saving) {
  stop({ tone: "faint", text: "Listing." });
  const mine = run;
  byId("stop-list").hidden = false;
  try {
    const status = of.app ? "live" : of.case || api.revokes(await api.receipt(String(of.receipt))) ? "ended" : "held";
    /** @type {Sum} */
    const sum = { grants: 0, perhaps: 0, patients: 0, severalReceipts: false };
    const file = [new Blob([HEADER])];
    /** @type {AffectedPage | undefined} */
    let page;
    do {
      page = await nextPage(of, page?.next, mine);
      if (mine !== run) return;
      for (const grant of page.grants) add(sum, grant);
      if (saving) file.push(new Blob([page.grants.map((grant) => line(grant, status)).join("")]));
      const whole = page.total === undefined ? "" : ` of ${count(page.total)}`;
      show("affected-state", toned({ tone: "faint", text: `Listing: ${count(sum.grants)}${whole} grants.` }));
    } while (page.next);
    const lost = of.case ? (await api.gaps({})).map((gap) => ` ${gap.text}`).join("") : "";
    if (mine !== run) return;
    const text = heading(of) + verdict(status, sum, page) + lost + (saving ? save(of, file, page) : "");
    stop({ tone: page.exact === false || lost || !sum.grants ? "warn" : "faint", text });
  } catch (error) {
    if (mine === run) stop({ tone: "bad", text: `Cannot list them: ${messageOf(error)}.` });
  }
}

/** It asks again through a failover. @param {ListOf} of @param {string | undefined} after @param {number} mine @returns {Promise<AffectedPage>} */
async function nextPage(of, after, mine) {
  for (let tries = 1; ; tries++) {
    try {
      return await api.affected(of, after);
    } catch (error) {
      if (tries === TRIES || mine !== run || (error instanceof api.Refusal && error.status < 429)) throw error;
    }
    await new Promise((resolve) => setTimeout(resolve, RETRY_MILLIS));
  }
}

/** @param {Sum} sum @param {AffectedGrant} grant */
function add(sum, grant) {
  if (grant.perhaps) {
    sum.perhaps++;
    return;
  }
  sum.grants++;
  if (sum.last?.patient !== grant.patient) sum.patients++;
  if (sum.last && sum.last.receipt !== grant.receipt) sum.severalReceipts = true;
  sum.last = grant;
}

/** @param {AffectedGrant} grant @param {string} status @returns {string} */
function line({ receipt, patient, app, scope, perhaps }, status) {
  const names = [patient, app, scope].map((name) => (GUARDED.test(name) || WORD.test(name) ? `'${name}` : name));
  const cells = [String(receipt ?? ""), ...names, perhaps ? "perhaps" : status];
  return `${cells.map((cell) => `"${cell.replaceAll('"', '""')}"`).join(",")}\r\n`;
}

/** The form may have changed meanwhile, and so may the app's grants. @param {ListOf} of @returns {string} */
function heading(of) {
  const [[kind, which]] = Object.entries(of);
  return `For ${kind} ${JSON.stringify(which)}, at ${new Date().toISOString().slice(11, 19)} UTC: `;
}

/** @param {string} status @param {Sum} sum @param {AffectedPage} last @returns {string} */
function verdict(status, { grants, perhaps, patients, severalReceipts }, { exact, total }) {
  const found = counted(grants, "grant") + (severalReceipts ? "" : ` of ${counted(patients, "patient")}`);
  if (status === "live") return `The app has ${found}, held ones included. This is not signed, and grants may have come and gone meanwhile.`;
  const uncounted = severalReceipts ? " Patients are not counted, since one may be under several receipts." : "";
  const did = status === "held" ? `The hold stopped ${found}, and ended none.` : `It ended ${found}.${uncounted}`;
  if (exact) return `${did} The list is exact, and agrees with the signed count.`;
  if (grants === total) return `${did} The list agrees with the signed count, but is NOT EXACT.`;
  return `${did} The list is NOT EXACT: the log no longer knows whether ${counted(perhaps, "grant")} more had access then.`;
}

/** @param {ListOf} of @param {Blob[]} file @param {AffectedPage} last @returns {string} */
function save(of, file, { proof }) {
  const [[kind, which]] = Object.entries(of);
  // A browser would rename a second save of one name, and its proof differently.
  const name = `affected-${kind}-${stem(which)}-${new Date().toISOString().replace(/\D/g, "")}.csv`;
  keep(new Blob(file, { type: "text/csv" }), name);
  if (!proof) return ` Saved ${name}.`;
  keep(new Blob([JSON.stringify(proof)], { type: "application/octet-stream" }), `${name}.proof`);
  return ` Saved ${name} and ${name}.proof. "fenceline verify" checks them.`;
}
