// The revoke rate and the time to a receipt, for the whole cluster whichever node took the revokes.

/** @import {Receipt, Status} from "./api.js" */
import * as api from "./api.js";
import { byId, count, counted, duration, show } from "./dom.js";

const POINTS = 60;

/** @type {number[]} */
let rates = [];
/** @type {{revokes: number, millis: number} | undefined} */
let last;

/** Takes each confirmed status once. @param {Status} status */
export function measurePace(status) {
  const now = { revokes: status.revokes, millis: performance.now() };
  if (last) {
    const rate = Math.max(0, (1000 * (now.revokes - last.revokes)) / (now.millis - last.millis));
    rates = [...rates, rate].slice(-POINTS);
  }
  last = now;
}

/** @param {Status} status @param {boolean} current @param {Receipt[]} sample @param {string} ifNoSample */
export function drawPace(status, current, sample, ifNoSample) {
  if (!current) {
    // An average over the gap would pass for the present rate.
    rates = [];
    last = undefined;
  }
  const top = Math.max(1, ...rates);
  const points = rates.map((each, i) => `${(POINTS * i) / Math.max(1, rates.length - 1)},${19 - (18 * each) / top}`);
  show("rate", rates.length ? count(rates[rates.length - 1]) : "–");
  byId("rate-line").setAttribute("points", points.join(" "));

  show("open", current ? count(status.open_receipts) : "–");
  const others = status.position > status.revokes ? ", and of any holds and lifts" : "";
  show("open-note", current ? `of ${counted(status.revokes, "revoke")}${others}` : "");
  show("bound", status.bound_millis ? duration(status.bound_millis) : "–");

  const times = current ? sample.flatMap((receipt) => api.took(receipt) ?? []).sort((a, b) => a - b) : [];
  /** @param {number} share */
  const at = (share) => duration(times[Math.ceil(share * times.length) - 1]);
  show("complete", times.length ? at(0.5) : "–");
  show("complete-note", times.length ? `median of the last ${times.length}; p99 ${at(0.99)}` : ifNoSample);
}
