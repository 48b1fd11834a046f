// A patient's grants: whether each is live now, and every revoke that ended it.

/** @import {Grant, GrantHistory, Receipt} from "./api.js" */
/** @import {Row} from "./dom.js" */
import { followsRestore } from "./api.js";
import { receiptLink } from "./dialog.js";
import { byId, counted, fill, make, named, show, toned } from "./dom.js";
import { ending, grantState, UNKNOWN } from "./wording.js";

/** @param {GrantHistory | undefined} history @param {Record<string, string>} query @param {boolean} current */
export function drawPatient(history, query, current) {
  byId("patient").hidden = !history;
  show("patient-title", history ? make("span", {}, "The grants of patient ", named(query.patient)) : "");
  const receipts = new Map(history?.receipts.map((receipt) => [receipt.id, receipt]));
  const whom = query.app ? "this app" : "any app";
  const never = history?.never_granted ? `Never granted: this id has given no grant to ${whom}.` : `No grant to ${whom} is known.`;
  const grants = (history?.grants ?? []).map((grant, place) => ({ grant, place }));
  grants.sort((a, b) => Number(b.grant.live) - Number(a.grant.live));
  fill("grants", grants, ({ grant, place }) => row(place, grant, receipts, current), current ? never : "Unknown.");
  show("patient-note", history ? caveats(history).join(" ") : "");
}

/** @param {GrantHistory} history @returns {string[]} */
function caveats({ grants, other_spelling: other, omitted_through: omitted, restores = [] }) {
  return [
    other && `The id "${other.target.patient}" has ${other.grants ? counted(other.grants, "live grant") : "grants that have ended"}. It may be the same person.`,
    grants.some((grant) => grant.perhaps_ended_by.length) &&
      'Where this says "perhaps", the revoke covered the grant, but the log cannot tell whether the grant was live then.',
    restores.length > 1 && grants.some((grant) => grant.ended_by_restores) &&
      "There were several restores, so a restore may be listed before a revoke that preceded it.",
    omitted !== undefined && `Revokes up to receipt ${omitted} were not examined.`,
  ].filter((text) => typeof text === "string");
}

/** @param {number} key @param {Grant} grant @param {Map<number, Receipt>} receipts @param {boolean} current @returns {Row} */
function row(key, grant, receipts, current) {
  const pending = grant.ended_by.some((id) => !receipts.get(id)?.completed);
  const ids = [...grant.perhaps_ended_by, ...grant.ended_by].sort((a, b) => a - b);
  const endings = ids.map((id) => {
    const receipt = /** @type {Receipt} */ (receipts.get(id));
    return make("li", {}, grant.ended_by.includes(id) ? "receipt " : "perhaps receipt ", receiptLink(id), `, ${ending(receipt)}`);
  });
  if (grant.ended_by_restores) {
    const restore = make("li", {}, "a restore from a backup, which has no receipt, or a revoke that the restore lost");
    endings.splice(ids.filter((id) => !followsRestore(id)).length, 0, restore);
  }
  const cells = [
    named(grant.target.app),
    named(grant.target.scope),
    toned(current ? grantState(grant, pending) : UNKNOWN),
    make("ul", {}, ...endings),
  ];
  return { key, cells };
}
