// @ts-check
// Signs in, and refreshes the page once a second.

import * as api from "./api.js";
import { byId, count, messageOf, show, toned } from "./dom.js";
import { drawComponents, drawFleet, refreshRegistry } from "./fleet.js";
import { drawPace, sampleReceipts } from "./pace.js";
import { startReceipts } from "./receipts.js";

const REFRESH_MILLIS = 1000;
const main = /** @type {HTMLElement} */ (document.querySelector("main"));

/** @type {api.Status} */
let latest;
let fetchingDetails = false;

async function refresh() {
  const status = await api.status();
  const confirmed = status.leader !== undefined;
  main.hidden = false;
  showHealth(confirmed, confirmed ? "Healthy" : "Cannot confirm: no leader answers, so this view may be old");
  const leader = confirmed ? ` · leader ${status.leader}` : "";
  show("cluster", `cluster ${status.cluster} · node ${status.node}${leader} · ${count(status.grants)} grants`);
  drawPace(status);
  latest = status;
  drawFleet(status);
  if (confirmed && !fetchingDetails) fetchDetails(status);
}

/** A receipt is held for seconds at most, so the fleet's view never waits for these. @param {api.Status} status */
async function fetchDetails(status) {
  fetchingDetails = true;
  await Promise.allSettled([refreshRegistry(status).then((tried) => tried && drawFleet(latest)), sampleReceipts(status)]);
  fetchingDetails = false;
}

/** @param {boolean} good @param {string} text */
function showHealth(good, text) {
  show("health", toned(good ? "good" : "bad", text));
  main.classList.toggle("stale", !good);
}

async function keepFresh() {
  try {
    if (!document.hidden) await refresh();
  } catch (error) {
    if (error instanceof api.Refusal && error.status === 401) return signOut(error.message);
    showHealth(false, `Cannot confirm: this node does not answer (${messageOf(error)})`);
  }
  setTimeout(keepFresh, REFRESH_MILLIS);
}

/** Reloads, so that nothing that the token could see stays in the page. @param {string} why */
function signOut(why) {
  sessionStorage.removeItem("token");
  sessionStorage.setItem("why", why);
  location.reload();
}

function start() {
  byId("sign-in").hidden = true;
  byId("sign-out").hidden = false;
  keepFresh();
}

byId("sign-in").onsubmit = (event) => {
  event.preventDefault();
  sessionStorage.setItem("token", /** @type {HTMLInputElement} */ (byId("token")).value.trim());
  start();
};
byId("filter").oninput = () => drawComponents(latest);
byId("sign-out").onclick = () => signOut("");
show("sign-in-error", sessionStorage.getItem("why") ?? "");
startReceipts();
if (sessionStorage.getItem("token")) start();
