// Signs in, and keeps the page current or says that it is not.

import { drawAffected, forgetAffected, startAffected } from "./affected.js";
import * as api from "./api.js";
import { closeDialog, startDialog } from "./dialog.js";
import { byId, codeOf, counted, messageOf, show, toned } from "./dom.js";
import { drawFleet, refreshRegistry, weakGuardsAt } from "./fleet.js";
import { drawHolds, forgetHolds, refreshHolds, startHolds } from "./holds.js";
import { drawPace, measurePace } from "./pace.js";
import { drawReceipts, forgetReceipts, latest, refreshReceipts, startReceipts } from "./receipts.js";
import { startSignIn } from "./sign-in.js";
import { headlines } from "./wording.js";

const REFRESH_MILLIS = 700;

/** A status is current for this long after it was asked for, however long its answer took. */
const CURRENT_MILLIS = 2000;

/** The token may have been withdrawn meanwhile, so patients stay on show for only so long without a confirmed status. */
const TRUSTED_MILLIS = 15000;

const main = /** @type {HTMLElement} */ (document.querySelector("main"));

/** The last status that a leader confirmed; until there is one, the node's own. @type {api.Status} */
let status;
/** When that was asked for, by the wall clock, which alone goes on while a laptop sleeps. */
let askedAt = 0;
/** Why the last request gave no confirmed status, if it did not. */
let doubt = "";
let drawnAsCurrent = false;
/** When the patients leave the page, unless a status is confirmed first. A hidden page asks for none. */
let trustedUntil = Infinity;
/** A reply that a question of the browser's has held up counts from the answer. */
let answeredAt = 0;

const isCurrent = () => !doubt && Math.abs(Date.now() - askedAt) < CURRENT_MILLIS;

async function refresh() {
  const asked = Date.now();
  const answer = await api.status();
  doubt = answer.leader ? "" : "no leader answers this node";
  if (answer.leader || !askedAt) status = answer;
  if (answer.leader) {
    askedAt = asked;
    trustedUntil = Math.max(asked, Math.min(answeredAt, Date.now())) + TRUSTED_MILLIS;
    measurePace(status);
    // A receipt is held for seconds at most, so the fleet's view never waits for these.
    void refreshRegistry(status).then(draw);
    void refreshHolds(status).then(draw);
    refreshReceipts(status, draw);
  }
}

function draw() {
  if (!main.isConnected) return;
  const current = isCurrent();
  drawnAsCurrent = current;
  if (!current) api.contact.lapses++;
  drawHeader(current);
  main.classList.toggle("stale", !current);
  drawPace(status, current, latest.page?.receipts ?? [], current ? (latest.error ?? "") : "");
  drawFleet(status, current);
  drawHolds(status, current);
  drawAffected();
  drawReceipts(status, current);
}

/** @param {boolean} current */
function drawHeader(current) {
  /** @type {import("./dom.js").State[]} */
  const [worst, ...others] = current
    ? headlines(status, weakGuardsAt())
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
  if (main.isConnected && !document.hidden && Date.now() > trustedUntil) {
    trustedUntil = Infinity;
    closeDialog();
    forgetHolds();
    forgetAffected();
    forgetReceipts();
    draw();
  }
}

/** The page must be loaded anew after this. */
function forgetEverything() {
  api.useToken("");
  closeDialog();
  if (main.isConnected) forgetAffected();
  main.remove();
}

/** @param {string} why */
function signOut(why) {
  sessionStorage.setItem("why", why);
  forgetEverything();
  location.reload();
}

/** The form stays until the node has taken the token. @param {string} token */
async function signIn(token) {
  const button = /** @type {HTMLButtonElement} */ (byId("enter"));
  button.disabled = true;
  try {
    const [odd] = token.match(/[^!-~]/u) ?? [];
    if (odd) throw new Error(`no token holds "${odd}" (${codeOf(odd)}); copy it again from its file, whole`);
    api.useToken(token);
    await refresh();
  } catch (error) {
    api.useToken("");
    const confined = error instanceof api.Refusal && error.message.includes("concerns all apps");
    show("sign-in-error", `Not signed in: ${confined ? "the console shows all apps, so it takes no token that is confined to some" : messageOf(error)}.`);
    button.disabled = false;
    return;
  }
  /** @type {HTMLFormElement} */ (byId("sign-in")).reset();
  byId("sign-in").hidden = true;
  byId("sign-out").hidden = false;
  main.hidden = false;
  draw();
  setTimeout(keepFresh, REFRESH_MILLIS);
  setInterval(expire, 100);
  document.addEventListener("visibilitychange", () => {
    if (!document.hidden) trustedUntil = Date.now() + TRUSTED_MILLIS;
    expire();
  });
}

byId("sign-in").onsubmit = (event) => {
  event.preventDefault();
  void signIn(/** @type {HTMLInputElement} */ (byId("token")).value.trim());
};
byId("filter").oninput = draw;
byId("sign-out").onclick = () => signOut("");
show("sign-in-error", sessionStorage.getItem("why") ?? "");
sessionStorage.removeItem("why");
startSignIn(signIn);
startDialog();
startAffected();
startHolds(() => {
  answeredAt = Date.now();
  trustedUntil = answeredAt + TRUSTED_MILLIS;
});
startReceipts(() => {
  refreshReceipts(status, draw);
  draw();
});
// A browser may keep a page that was left, and bring it back as it was.
addEventListener("pagehide", forgetEverything);
addEventListener("pageshow", ({ persisted }) => persisted && location.reload());
