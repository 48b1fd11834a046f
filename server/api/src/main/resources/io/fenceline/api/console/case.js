// A case as a whole: its total, its state, the revokes that ended nothing, and its bundle.

/** @import {CaseSummary, Miss, Status} from "./api.js" */
/** @import {Row, State} from "./dom.js" */
import * as api from "./api.js";
import { receiptLink } from "./dialog.js";
import { bundleName, byId, count, counted, fill, keep, messageOf, show, targetCells, toned, utc } from "./dom.js";
import { drawErasure, refreshErasure, selectErasure } from "./erasure.js";
import { endedState, GUARDS_UNKNOWN, UNKNOWN } from "./wording.js";

/**
 * `settled` sums the first stretches, whose receipts are all complete and so are never read again.
 * @typedef {{selection: {case: string, from?: string, until?: string}, settled: CaseSummary, sum?: CaseSummary,
 *   wider: boolean, lossy?: string, hasHolds?: boolean, error?: string, version?: string, lapses?: number, busy?: boolean, firstMiss: number, saving?: boolean, saved?: State}} Case
 */

const MISSES_SHOWN = 10;

/** @type {CaseSummary} */
const NOTHING = { revokes: 0, pending: 0, ended: 0, ended_nothing: [], most_absent: 0, fully_guarded: true, through: 0, more: true };

/** @type {Case | undefined} */
let shown;

/** @param {Record<string, string>} query a search's fields @param {() => void} redraw */
export function selectCase({ id, case: name, from, until, patient, app }, redraw) {
  const mine = name && !id ? { selection: { case: name, from, until }, wider: Boolean(patient || app), settled: NOTHING, firstMiss: 0 } : undefined;
  shown = mine;
  selectErasure(mine?.selection.case, redraw);
  if (!mine) return;
  byId("bundle").onclick = () => save(mine, redraw);
  byId("more-misses").onclick = () => {
    const next = mine.firstMiss + MISSES_SHOWN;
    mine.firstMiss = next < (shown?.sum?.ended_nothing.length ?? 0) ? next : 0;
    redraw();
  };
}

/** @param {Status} status @returns {Promise<boolean>} whether it asked */
export async function refreshCase(status) {
  const mine = shown;
  const version = api.receiptsVersion(status);
  const { lapses } = api.contact;
  if (!mine || mine.busy || (mine.version === version && mine.lapses === lapses)) return Boolean(mine?.sum?.revokes) && refreshErasure();
  mine.busy = true;
  try {
    let sum = mine.settled;
    do {
      sum = add(sum, await api.caseSummary(mine.selection, sum.through));
      if (!sum.pending) mine.settled = sum;
    } while (sum.more && shown === mine);
    const causes = (await api.gaps(mine.selection)).map((gap) => (gap.recovery ? "a recovery" : "a restore"));
    const lossy = [...new Set(causes)].join(" or ");
    const hasHolds = !sum.revokes && (await api.search({ ...mine.selection, limit: 1 })).receipts.length > 0;
    Object.assign(mine, { sum, lossy, hasHolds, error: undefined, version, lapses });
  } catch (error) {
    Object.assign(mine, { sum: undefined, error: messageOf(error) });
  }
  mine.busy = false;
  if (mine.sum?.revokes) void refreshErasure();
  return true;
}

/** @param {CaseSummary} sum @param {CaseSummary} next @returns {CaseSummary} */
const add = (sum, next) => ({
  ...next,
  revokes: sum.revokes + next.revokes,
  pending: sum.pending + next.pending,
  ended: sum.ended + next.ended,
  ended_nothing: sum.ended_nothing.concat(next.ended_nothing),
  last_stale: (next.last_stale ?? "") > (sum.last_stale ?? "") ? next.last_stale : sum.last_stale,
  most_absent: Math.max(sum.most_absent, next.most_absent),
  fully_guarded: next.fully_guarded === false ? false : sum.fully_guarded && next.fully_guarded,
});

/** @param {boolean} current */
export function drawCase(current) {
  byId("case").hidden = !shown;
  drawErasure(current, Boolean(shown?.sum?.revokes));
  if (!shown) return fill("misses", [], row, "");
  const { sum, firstMiss, saving, saved } = shown;
  show("case-note", shown.wider ? "This total and this bundle are of the whole case, and not only of the patient or app that you named." : "");
  show("case-state", toned(current && (!sum || shown.lapses === api.contact.lapses) ? state(shown) : UNKNOWN));
  show("case-total", sum?.last_stale ? total(shown.selection, sum, sum.last_stale) : "");
  /** @type {HTMLButtonElement} */ (byId("bundle")).disabled = !sum?.revokes || Boolean(saving);
  show("bundle-note", saved ? toned(saved) : "");

  const misses = sum?.ended_nothing ?? [];
  const last = Math.min(misses.length, firstMiss + MISSES_SHOWN);
  byId("case-misses").hidden = !misses.length;
  byId("more-misses").hidden = misses.length <= MISSES_SHOWN;
  show("more-misses", last < misses.length ? "Next misses" : "Back to the first");
  show("misses-title", `Revokes that ended nothing: ${count(firstMiss + 1)} to ${count(last)} of ${count(misses.length)}`);
  fill("misses", misses.slice(firstMiss, last), row, "");
}

/** @param {Case} mine @returns {State} */
function state({ sum, lossy, hasHolds, error }) {
  if (!sum) return error ? { tone: "bad", text: `Cannot add it up: ${error}.` } : { tone: "faint", text: "Counting." };
  if (!sum.revokes && lossy) return { tone: "warn", text: `No revoke of this case and time is known, but ${lossy} may have lost some.` };
  if (!sum.revokes && hasHolds) return { tone: "faint", text: "This case has only holds and lifts in this time, and no revoke." };
  if (!sum.revokes) return { tone: "warn", text: "No revoke is of this case and time. A case must be spelled exactly." };
  if (sum.pending) return { tone: "warn", text: `Pending: ${count(sum.pending)} of ${counted(sum.revokes, "receipt")}.` };
  const buts = [
    sum.ended_nothing.length > 0 && `${counted(sum.ended_nothing.length, "revoke")} ended nothing`,
    lossy && `${lossy} may have lost some of its revokes`,
    !sum.fully_guarded && (sum.fully_guarded === false ? "some components were not fully guarded" : GUARDS_UNKNOWN),
    sum.most_absent > 0 && `as many as ${counted(sum.most_absent, "declared component")} absent`,
  ].filter(Boolean);
  // Never green, as the log cannot know how many revokes the case is meant to have.
  const soFar = "A file that is still being run adds more, so compare the count with its rows before you save the bundle.";
  return buts.length
    ? { tone: "warn", text: `Complete so far, but ${buts.join(", and ")}. ${soFar}` }
    : { tone: "faint", text: `Complete so far. ${soFar}` };
}

/** @param {Case["selection"]} selection @param {CaseSummary} sum @param {string} lastStale @returns {string} */
function total({ from, until }, sum, lastStale) {
  const within = from || until ? "In this range of time, its" : "Its";
  // Rounded up, since the claim must hold.
  const stale = utc(new Date(Date.parse(lastStale) + 1000).toISOString());
  return `${within} ${counted(sum.revokes, "revoke")} ended ${counted(sum.ended, "live grant")}. The last moment at which stale guarded work could run is ${stale}.`;
}

/** @param {Miss} miss @returns {Row} */
const row = ({ id, target, known }) => ({
  key: id,
  cells: [receiptLink(id), ...targetCells(target), toned(endedState({ id, known, ended: 0 }))],
});

/** @param {Case} mine @param {() => void} redraw */
async function save(mine, redraw) {
  Object.assign(mine, { saving: true, saved: { tone: "faint", text: "Making the bundle." } });
  redraw();
  try {
    const name = bundleName(mine.selection.case);
    keep(await api.bundle(mine.selection), name);
    mine.saved = { tone: "faint", text: `Saved ${name}. "fenceline verify" checks it.` };
  } catch (error) {
    mine.saved = { tone: "bad", text: `Nothing was saved: ${messageOf(error)}.` };
  }
  mine.saving = false;
  redraw();
}
