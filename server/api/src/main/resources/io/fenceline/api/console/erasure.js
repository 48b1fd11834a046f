// Which stores have erased a case. Each erasure is its owner's statement, and is shown as that.

/** @import {ErasureReport, Store} from "./api.js" */
/** @import {Row, State} from "./dom.js" */
import * as api from "./api.js";
import { bundleName, byId, count, counted, fill, keep, messageOf, named, show, toned, utc } from "./dom.js";
import { UNKNOWN } from "./wording.js";

/** @typedef {{name: string, report?: ErasureReport, error?: string, askedAt: number, lapses?: number, busy?: boolean, saved?: State}} Followed */

/** A statement takes no position, and a store becomes overdue by time alone, so the status shows neither. */
const REFRESH_MILLIS = 3000;
const WORST_FIRST = ["overdue", "exceptions", "retired", "pending", "erased"];

/** @type {Followed | undefined} */
let shown;

/** @param {string | undefined} name a case @param {() => void} redraw */
export function selectErasure(name, redraw) {
  const mine = name ? { name, askedAt: 0 } : undefined;
  shown = mine;
  if (mine) byId("save-erasure").onclick = () => save(mine).then(redraw);
}

/** @returns {Promise<boolean>} whether it asked */
export async function refreshErasure() {
  const mine = shown;
  const { lapses } = api.contact;
  if (!mine || mine.busy || (mine.lapses === lapses && Math.abs(Date.now() - mine.askedAt) < REFRESH_MILLIS)) return false;
  mine.busy = true;
  try {
    Object.assign(mine, { report: await api.erasures(mine.name), error: undefined });
  } catch (error) {
    Object.assign(mine, { report: undefined, error: messageOf(error) });
  }
  Object.assign(mine, { busy: false, askedAt: Date.now(), lapses });
  return true;
}

/** @param {boolean} current @param {boolean} hasRevokes */
export function drawErasure(current, hasRevokes) {
  byId("case-erasure").hidden = !hasRevokes;
  const known = current && shown?.lapses === api.contact.lapses;
  const stores = (known && shown?.report?.stores) || [];
  show("erasure-state", toned(known && shown ? state(shown) : UNKNOWN));
  show("erasure-note", shown?.saved ? toned(shown.saved) : "");
  byId("erasure-stores").hidden = !stores.length;
  const ordered = [...stores].sort((one, other) => WORST_FIRST.indexOf(one.state) - WORST_FIRST.indexOf(other.state));
  fill("stores", ordered, row, "");
}

/** @param {Followed} mine @returns {State} */
function state({ report, error }) {
  if (!report) return { tone: "bad", text: `Cannot tell: ${error}.` };
  const { stores, through, gaps } = report;
  if (!stores.length) return { tone: "faint", text: "No store is declared, so nothing is known of this case's erasure." };
  const [erased, overdue] = ["erased", "overdue"].map((wanted) => stores.filter((store) => store.state === wanted).length);
  return {
    tone: overdue ? "bad" : erased < stores.length || gaps ? "warn" : "faint",
    text: `By their owners' word, ${count(erased)} of ${counted(stores.length, "store")} erased the whole case, through receipt ${through}. Overdue: ${count(overdue)}.${
      gaps ? " A restore or a recovery may have lost stores, or revokes of this case, and this says nothing of those." : ""
    }`,
  };
}

/** @param {Store} store @returns {Row} */
const row = (store) => ({ key: store.name, cells: [named(store.name), named(store.owner), toned(standing(store))] });

/** @param {Store} store @returns {State} */
function standing({ state: now, due, statement }) {
  if (now === "retired") return { tone: "warn", text: "retired before its owner stated anything of this case" };
  if (now === "overdue") return { tone: "bad", text: `overdue${due ? ` since ${utc(due)}` : ""}` };
  if (now === "pending" || !statement) return { tone: "warn", text: `pending${due ? `, and due by ${utc(due)}` : ""}` };
  const exceptions = [statement.kept > 0 && `${count(statement.kept)} of its copies`, statement.exceptions].filter(Boolean);
  const stated = `its owner stated at ${utc(statement.at)} that it is erased`;
  return exceptions.length ? { tone: "warn", text: `${stated}, except ${exceptions.join(", and ")}` } : { tone: "faint", text: stated };
}

/** @param {Followed} mine */
async function save(mine) {
  try {
    const name = `${bundleName(mine.name)}.erasure.json`;
    keep(await api.erasureProof(mine.name), name);
    mine.saved = { tone: "faint", text: `Saved ${name}. "fenceline verify" checks it.` };
  } catch (error) {
    mine.saved = { tone: "bad", text: `Nothing was saved: ${messageOf(error)}.` };
  }
}
