// A patient's grants. The node works out each one's state, reasons and times, and this only lays them out.

/** @import {Grant, GrantHistory, Remark} from "./api.js" */
/** @import {Row, State} from "./dom.js" */
import { receiptLink } from "./dialog.js";
import { byId, count, counted, fill, make, MAX_ROWS, named, show, toned, utc } from "./dom.js";
import { UNKNOWN } from "./wording.js";

/** Green means that access has stopped for good. @type {Record<Grant["status"]["state"], State>} */
const STATES = {
  live: { tone: "warn", text: "LIVE" },
  held: { tone: "held", text: "ON HOLD" },
  to_be_revoked: { tone: "held", text: "ON HOLD, and to be revoked" },
  revoked: { tone: "good", text: "revoked" },
};

/** The search that is on show, and the place of its first row. */
let page = { query: {}, first: 0 };

/** @param {GrantHistory | undefined} history @param {Record<string, string>} query @param {boolean} current */
export function drawPatient(history, query, current) {
  byId("patient").hidden = !history;
  const whom = query.app ? "this app" : "any app";
  const never = history?.never_granted ? `Never granted: this id has given no grant to ${whom}.` : `No grant to ${whom} is known.`;
  const grants = (history?.grants ?? []).map((grant, place) => ({ grant, place }));
  grants.sort((a, b) => Number(b.grant.live) - Number(a.grant.live));
  if (page.query !== query || page.first >= grants.length) page = { query, first: 0 };
  const last = Math.min(grants.length, page.first + MAX_ROWS);
  const part = grants.length > MAX_ROWS ? `: ${count(page.first + 1)} to ${count(last)} of ${count(grants.length)}` : "";
  show("patient-title", history ? make("span", {}, "The grants of patient ", named(query.patient), part) : "");
  fill("grants", grants.slice(page.first, last), ({ grant, place }) => row(place, grant, current), current ? never : "Unknown.");
  show("patient-note", history ? caveats(history).join(" ") : "");
  byId("more-grants").hidden = !part;
  show("more-grants", last < grants.length ? "Next grants" : "Back to the first");
  byId("more-grants").onclick = () => {
    page.first = last;
    drawPatient(history, query, current);
  };
}

/** @param {GrantHistory} history @returns {string[]} */
function caveats({ grants, other_spelling: other, omitted_through: omitted }) {
  return [
    other && `The id "${other.target.patient}" has ${other.grants ? counted(other.grants, "live grant") : "grants that have ended"}. It may be the same person.`,
    grants.some((grant) => grant.perhaps_ended_by.length) &&
      'Where this says "perhaps", the revoke covered the grant, but the log cannot tell whether the grant was live then.',
    omitted !== undefined && `Revokes up to receipt ${omitted} were not examined.`,
  ].filter((text) => typeof text === "string");
}

/** @param {number} key @param {Grant} grant @param {boolean} current @returns {Row} */
function row(key, grant, current) {
  const now = current ? [toned(headline(grant)), list(grant.status.reasons)] : [toned(UNKNOWN)];
  return { key, cells: [named(grant.target.app), named(grant.target.scope), make("span", {}, ...now), list(grant.status.endings)] };
}

/** @param {Grant} grant @returns {State} */
function headline({ ends, status: { state, granted_again: again, caveat } }) {
  const { tone, text } = STATES[state];
  const until = ends ? `${state === "live" ? " until" : ", ends"} ${utc(ends)}` : "";
  return {
    tone: caveat && tone === "good" ? "warn" : tone,
    text: `${text}${until}${again ? ", granted again" : ""}${caveat ? `, but ${caveat}` : ""}`,
  };
}

/** @param {Remark[]} remarks @returns {HTMLElement} */
const list = (remarks) => make("ul", {}, ...remarks.map(item));

/** @param {Remark} remark @returns {HTMLElement} */
function item({ receipt, text }) {
  if (!receipt) return make("li", {}, text);
  const at = text.indexOf(String(receipt));
  return make("li", {}, text.slice(0, at), receiptLink(receipt), text.slice(at + String(receipt).length));
}
