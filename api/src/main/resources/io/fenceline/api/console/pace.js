// @ts-check
// The revoke rate and the time to complete, for the whole cluster whichever node took the revokes.

/** @import {Status} from "./api.js" */
import * as api from "./api.js";
import { byId, count, duration, messageOf, show } from "./dom.js";
import { drawLatest } from "./receipts.js";

const POINTS = 60;
const SAMPLE = 200;

/** @type {number[]} */
let rates = [];
/** @type {{position: number, millis: number} | undefined} */
let last;
let sampled = "";

/** @param {Status} status */
export function drawPace(status) {
  const now = { position: status.position, millis: performance.now() };
  if (last) {
    const rate = Math.max(0, (1000 * (now.position - last.position)) / (now.millis - last.millis));
    rates = [...rates, rate].slice(-POINTS);
    const top = Math.max(1, ...rates);
    const points = rates.map((each, i) => `${(POINTS * i) / Math.max(1, rates.length - 1)},${19 - (18 * each) / top}`);
    show("rate", count(rate));
    byId("rate-line").setAttribute("points", points.join(" "));
  }
  last = now;
  show("open", count(status.open_receipts));
  show("open-note", `of ${count(status.position)} revokes`);
  show("bound", duration(status.bound_millis));
  show("bound-note", `after acceptance; leases last ${duration(status.lease_millis)}`);
}

/** Reads the latest receipts, if they may have changed. @param {Status} status */
export async function sampleReceipts(status) {
  const state = `${status.position} ${status.open_receipts}`;
  if (state === sampled) return;
  try {
    const { receipts } = await api.search({ after: Math.max(0, status.position - SAMPLE), limit: SAMPLE });
    const times = receipts.flatMap((receipt) => api.took(receipt) ?? []).sort((a, b) => a - b);
    /** @param {number} share */
    const at = (share) => duration(times[Math.ceil(share * times.length) - 1]);
    show("complete", times.length ? at(0.5) : "–");
    show("complete-note", times.length ? `median of the last ${times.length}; p99 ${at(0.99)}` : "");
    drawLatest(receipts);
    sampled = state;
  } catch (error) {
    show("complete", "–");
    show("complete-note", messageOf(error));
  }
}
