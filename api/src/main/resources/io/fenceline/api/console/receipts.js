// @ts-check
// Receipt search, and the readable receipt.

/** @import {Receipt} from "./api.js" */
import * as api from "./api.js";
import { byId, count, duration, fill, make, messageOf, show, toned } from "./dom.js";

const PAGE = 50;
const LATEST = 6;
const dialog = /** @type {HTMLDialogElement} */ (byId("receipt"));
const frame = /** @type {HTMLIFrameElement} */ (byId("page"));
const form = /** @type {HTMLFormElement} */ (byId("search"));

/** With no search, the table follows the latest receipts. */
let searching = false;
/** @type {Receipt[]} */
let latest = [];

/** @param {number} id */
export const receiptLink = (id) =>
  make("button", { className: "link", onclick: reporting(() => openReceipt(id)) }, String(id));

/** @param {Receipt[]} receipts */
export function drawLatest(receipts) {
  latest = receipts.slice(-LATEST).reverse();
  if (!searching) draw(latest, "There has been no revoke yet.");
}

export function startReceipts() {
  form.onsubmit = (event) => {
    event.preventDefault();
    reporting(search)();
  };
  byId("close").onclick = () => dialog.close();
  byId("print").onclick = () => frame.contentWindow?.print();
}

/** @param {() => Promise<void>} action */
function reporting(action) {
  return () => {
    show("search-error", "");
    action().catch((error) => show("search-error", messageOf(error)));
  };
}

async function search() {
  const given = [...new FormData(form)].flatMap(([name, value]) => (value ? [[name, String(value)]] : []));
  /** @type {Record<string, string>} */
  const query = Object.fromEntries(given);
  for (const name of ["from", "until"]) if (query[name]) query[name] += ":00Z";
  searching = given.length > 0;
  draw([], "");
  if (!searching) draw(latest, "There has been no revoke yet.");
  else if (query.id) draw([await api.receipt(query.id)], "");
  else await drawPage(query, 0);
}

/** @param {object} query @param {number} after */
async function drawPage(query, after) {
  const { receipts, next } = await api.search({ ...query, after, limit: PAGE });
  draw(receipts, next === undefined ? "No receipt matches." : "None so far; there is more to search.");
  if (next !== undefined) {
    Object.assign(byId("more"), { hidden: false, onclick: reporting(() => drawPage(query, next)) });
  }
}

/** @param {Receipt[]} receipts @param {string} ifEmpty */
function draw(receipts, ifEmpty) {
  byId("more").hidden = true;
  fill("receipts", receipts, row, ifEmpty);
}

/** @param {Receipt} receipt */
function row(receipt) {
  const { acknowledged, fenced } = receipt.counts;
  const millis = api.took(receipt);
  const outcome = `complete: ${count(acknowledged)} acknowledged, ${count(fenced)} fenced`;
  return [
    receiptLink(receipt.id),
    receipt.accepted.latest.slice(0, 23).replace("T", " "),
    describe(receipt.target),
    receipt.requester,
    millis === undefined ? toned("warn", "pending") : toned("good", outcome),
    millis === undefined ? "" : duration(millis),
  ];
}

/** @param {Receipt["target"]} target */
function describe({ patient, app, scope }) {
  if (scope) return `${patient} · ${app} · ${scope}`;
  return patient ? `every grant of patient ${patient}` : `every grant to app ${app}`;
}

/** @param {number} id */
async function openReceipt(id) {
  frame.srcdoc = await (await api.ask(`v1/receipts/${id}?format=html`)).text();
  byId("save").onclick = reporting(async () => {
    const href = URL.createObjectURL(await (await api.ask(`v1/receipts/${id}?format=full`)).blob());
    make("a", { href, download: `receipt-${id}.json` }).click();
    URL.revokeObjectURL(href);
  });
  dialog.showModal();
}
