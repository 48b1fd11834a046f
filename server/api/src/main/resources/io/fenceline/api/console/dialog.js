// The readable receipt. It follows a pending one until that is complete, and only then has a proof to save.

import * as api from "./api.js";
import { byId, keep, make, messageOf, show, toned } from "./dom.js";
import { closing, endedState } from "./wording.js";

const FOLLOW_MILLIS = 500;
const dialog = /** @type {HTMLDialogElement} */ (byId("receipt"));
const save = /** @type {HTMLButtonElement} */ (byId("save"));

/** Counts openings and closings, so that a late answer is not drawn into another receipt's place. */
let opening = 0;

/** @type {HTMLIFrameElement | undefined} */
let frame;

/**
 * Each page gets a frame of its own. A frame that is used again adds to the tab's history, from which a browser
 * restores the page after a reload, or on Back.
 * @param {string} page empty for none
 */
function showPage(page) {
  if (page === (frame?.srcdoc ?? "")) return;
  frame?.remove();
  frame = undefined;
  if (!page) return;
  const properties = { id: "page", title: "Receipt", sandbox: "allow-same-origin allow-modals", srcdoc: page };
  frame = dialog.appendChild(/** @type {HTMLIFrameElement} */ (make("iframe", properties)));
  frame.onload = () => frame?.contentDocument?.addEventListener("keydown", ({ key }) => key === "Escape" && closeDialog());
}

/** Leaves nothing of the receipt in the page. */
export function closeDialog() {
  opening++;
  showPage("");
  say("faint", "");
  dialog.close();
}

/** @param {number} id @returns {HTMLElement} */
export const receiptLink = (id) =>
  make("button", { className: "link", ariaLabel: `Receipt ${id}`, onclick: () => openReceipt(id) }, String(id));

export function startDialog() {
  byId("close").onclick = closeDialog;
  byId("print").onclick = () => frame?.contentWindow?.print();
  dialog.onclose = () => {
    if (!dialog.open) closeDialog();
    // The link that opened it may have gone meanwhile.
    if (document.activeElement === document.body) byId("receipts").parentElement?.focus();
  };
}

/** @param {number} id */
export function openReceipt(id) {
  const mine = ++opening;
  showPage("");
  save.disabled = true;
  save.onclick = async () => {
    /** @type {import("./dom.js").State} */
    const { tone, text } = await download(id).catch((error) => ({ tone: "bad", text: `Nothing was saved: ${messageOf(error)}.` }));
    if (mine === opening) say(tone, text);
  };
  say("faint", "Loading.");
  dialog.showModal();
  void follow(id, mine);
}

/** @param {import("./dom.js").Tone} tone @param {string} text */
const say = (tone, text) => show("receipt-note", toned({ tone, text }));

/** @param {number} id @param {number} mine */
async function follow(id, mine) {
  if (mine !== opening) return;
  try {
    // In this order, a complete receipt never comes with a pending page.
    const receipt = await api.receipt(id);
    const page = await pageOf(id);
    if (mine !== opening) return;
    showPage(page);
    if (receipt.completed) {
      const ended = endedState(receipt);
      say("warn", api.revokes(receipt) && ended.tone === "warn" ? `This revoke ended ${ended.text}.` : "");
      save.disabled = false;
      // The complete receipt stays on show, and can be saved, if these additions fail.
      const [closed] = await api.closed(receipt).catch(() => []);
      if (closed && mine === opening) say("warn", `A receipt never changes, but ${closing(closed, receipt)}.`);
      if (api.hasRollCall(receipt)) await addRollCall(id, mine).catch(() => undefined);
      return;
    }
    say("warn", "Pending, so it has no proof to save yet.");
  } catch (error) {
    if (mine !== opening) return;
    showPage("");
    say("bad", `Cannot show receipt ${id}: ${messageOf(error)}.`);
    if (error instanceof api.Refusal && error.status < 429) return;
  }
  setTimeout(follow, FOLLOW_MILLIS, id, mine);
}

/** The receipt stands without it. @param {number} id @returns {Promise<Blob | undefined>} */
const rollCall = (id) => api.ask(`v1/roll-calls/${id}`).then((response) => response.blob(), () => undefined);

/** It comes about a second after the receipt, and the page then says who confirmed. @param {number} id @param {number} mine */
async function addRollCall(id, mine) {
  if (!(await rollCall(id))) return;
  const page = await pageOf(id);
  if (mine === opening) showPage(page);
}

/** @param {number} id */
const pageOf = async (id) => (await api.ask(`v1/receipts/${id}?format=html`)).text();

/** @param {number} id @returns {Promise<import("./dom.js").State>} */
async function download(id) {
  const file = await (await api.ask(`v1/receipts/${id}?format=full`)).blob();
  const receipt = JSON.parse(await file.text());
  if (!receipt.proof) throw new Error("it has no proof yet");
  const call = api.hasRollCall(receipt) ? await rollCall(id) : undefined;
  keep(file, `receipt-${id}.json`);
  if (call) keep(call, `receipt-${id}.roll-call`);
  const also = call ? ` and receipt-${id}.roll-call` : "";
  if (api.hasRollCall(receipt) && !call) return { tone: "warn", text: `Saved receipt-${id}.json. Its roll call could not be fetched.` };
  return { tone: "faint", text: `Saved receipt-${id}.json${also}.` };
}
