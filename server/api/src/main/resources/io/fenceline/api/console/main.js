// Signs in, and keeps the page current or says that it is not.

import * as api from "./api.js";
import { startDialog } from "./dialog.js";
import { byId, codeOf, counted, messageOf, show, toned } from "./dom.js";
import { drawFleet, refreshRegistry } from "./fleet.js";
import { drawPace, measurePace } from "./pace.js";
import { drawReceipts, latest, refreshReceipts, startReceipts } from "./receipts.js";
import { headlines } from "./wording.js";

const REFRESH_MILLIS = 700;

/** A status is current for this long after it was asked for, however long its answer took. */
const CURRENT_MILLIS = 2000;

const main = /** @type {HTMLElement} */ (document.querySelector("main"));

/** The last status that a leader confirmed; until there is one, the node's own. @type {api.Status} */
let status;
/** When that was asked for, by the wall clock, which alone goes on while a laptop sleeps. */
let askedAt = 0;
/** Why the last request gave no confirmed status, if it did not. */
let doubt = "";
let drawnAsCurrent = false;

const isCurrent = () => !doubt && Math.abs(Date.now() - askedAt) < CURRENT_MILLIS;

async function refresh() {
  const asked = Date.now();
  const answer = await api.status();
  doubt = answer.leader ? "" : "no leader answers this node";
  if (answer.leader || !askedAt) status = answer;
  if (answer.leader) {
    askedAt = asked;
    measurePace(status);
    // A receipt is held for seconds at most, so the fleet's view never waits for these.
    void refreshRegistry(status).then(draw);
    refreshReceipts(status, draw);
  }
}

function draw() {
  const current = isCurrent();
  drawnAsCurrent = current;
  drawHeader(current);
  main.classList.toggle("stale", !current);
  drawPace(status, current, latest.page?.receipts ?? [], current ? (latest.error ?? "") : "");
  drawFleet(status, current);
  drawReceipts(status, current);
}

/** @param {boolean} current */
function drawHeader(current) {
  /** @type {import("./dom.js").State[]} */
  const [worst, ...others] = current
    ? headlines(status)
    : [{ tone: "bad", text: `Cannot confirm: ${doubt || "this node has not answered in time"}` }];
  const since = askedAt ? `last confirmed at ${new Date(askedAt).toISOString().slice(11, 19)} UTC` : "never confirmed";
  const facts = current ? `leader ${status.leader} · ${counted(status.grants, "live grant")}` : since;
  show("health", toned(worst));
  show("also", others.map((other) => other.text).join(" · "));
  show("cluster", `cluster ${status.cluster} · node ${status.node} · ${facts}`);
  document.title = `${worst.text} · Fenceline`;
}

async function keepFresh() {
  try {
    if (!document.hidden) await refresh();
  } catch (error) {
    if (error instanceof api.Refusal && error.status === 401) return signOut(error.message);
    doubt = messageOf(error);
  }
  setTimeout(keepFresh, REFRESH_MILLIS);
  if (document.hidden) document.title = "Fenceline";
  else draw();
}

/** A frozen node sends no error, so age alone must be enough. */
function expire() {
  if (drawnAsCurrent && !isCurrent()) draw();
}

/** Reloads, so that nothing that the token could see stays in the page. @param {string} why */
function signOut(why) {
  sessionStorage.removeItem("token");
  sessionStorage.setItem("why", why);
  main.remove();
  /** @type {HTMLDialogElement} */ (byId("receipt")).close();
  location.reload();
}

/** The form stays until the node has taken the token. @param {string} token */
async function signIn(token) {
  const button = /** @type {HTMLButtonElement} */ (byId("enter"));
  button.disabled = true;
  try {
    const [odd] = token.match(/[^!-~]/u) ?? [];
    if (odd) throw new Error(`no token holds "${odd}" (${codeOf(odd)}); copy it again from its file, whole`);
    sessionStorage.setItem("token", token);
    await refresh();
  } catch (error) {
    sessionStorage.removeItem("token");
    show("sign-in-error", `Not signed in: ${messageOf(error)}.`);
    button.disabled = false;
    return;
  }
  byId("sign-in").hidden = true;
  byId("sign-out").hidden = false;
  main.hidden = false;
  draw();
  setTimeout(keepFresh, REFRESH_MILLIS);
  setInterval(expire, 100);
  document.addEventListener("visibilitychange", expire);
}

byId("sign-in").onsubmit = (event) => {
  event.preventDefault();
  void signIn(/** @type {HTMLInputElement} */ (byId("token")).value.trim());
};
byId("filter").oninput = draw;
byId("sign-out").onclick = () => signOut("");
show("sign-in-error", sessionStorage.getItem("why") ?? "");
sessionStorage.removeItem("why");
startDialog();
startReceipts(() => {
  refreshReceipts(status, draw);
  draw();
});
const kept = sessionStorage.getItem("token");
if (kept) void signIn(kept);
