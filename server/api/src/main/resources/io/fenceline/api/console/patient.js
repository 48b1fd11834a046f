// A patient's grants: whether each is live now, and every revoke that ended it.

/** @import {Grant, GrantHistory, Receipt} from "./api.js" */
/** @import {Row} from "./dom.js" */
import { followsRestore, isOfRecovery } from "./api.js";
import { receiptLink } from "./dialog.js";
import { byId, counted, fill, make, named, show, toned, utc } from "./dom.js";
import { weakGuardsAt } from "./fleet.js";
import { ending, grantState, heldState, UNKNOWN } from "./wording.js";

/** @typedef {{steps: Receipt[], recovering: boolean}} Holds with the steps that `holdSteps` gives */

/**
 * @param {GrantHistory | undefined} history @param {Holds} holds
 * @param {Record<string, string>} query @param {boolean} current
 */
export function drawPatient(history, holds, query, current) {
  byId("patient").hidden = !history;
  show("patient-title", history ? make("span", {}, "The grants of patient ", named(query.patient)) : "");
  const receipts = new Map(history?.receipts.map((receipt) => [receipt.id, receipt]));
  const whom = query.app ? "this app" : "any app";
  const never = history?.never_granted ? `Never granted: this id has given no grant to ${whom}.` : `No grant to ${whom} is known.`;
  const grants = (history?.grants ?? []).map((grant, place) => ({ grant, place }));
  grants.sort((a, b) => Number(b.grant.live) - Number(a.grant.live));
  fill("grants", grants, ({ grant, place }) => row(place, grant, receipts, holds, current), current ? never : "Unknown.");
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

/** @param {number} key @param {Grant} grant @param {Map<number, Receipt>} receipts @param {Holds} holds @param {boolean} current @returns {Row} */
function row(key, grant, receipts, { steps, recovering }, current) {
  const pending = grant.ended_by.some((id) => !receipts.get(id)?.completed);
  const ids = [...grant.perhaps_ended_by, ...grant.ended_by].sort((a, b) => a - b);
  const endings = ids.map((id, place) => {
    const receipt = /** @type {Receipt} */ (receipts.get(id));
    const closed = steps.find((step) => step.id === receipt.hold?.closes);
    const since = closed ? `; hold ${closed.id} had stopped its access since ${utc(closed.accepted.latest)}` : "";
    const followsGap = receipt.recovery !== undefined && (ids[place - 1] ?? 0) < receipt.recovery.id;
    return make("li", {}, grant.ended_by.includes(id) ? "receipt " : "perhaps receipt ", receiptLink(id), `, ${ending(receipt, followsGap)}${since}`);
  });
  if (grant.ended_by_restores) {
    const restore = make("li", {}, "a restore from a backup, which has no receipt, or a revoke that the restore lost");
    endings.splice(ids.filter((id) => !followsRestore(id)).length, 0, restore);
  }
  const last = receipts.get(ids.at(-1) ?? 0);
  const state = grant.live && grant.hold
    ? heldState(grant.hold, openOver(grant, steps), recovering)
    : grantState(grant, pending, last ? weakGuardsAt(last.registry_version) : []);
  const cells = [
    named(grant.target.app),
    named(grant.target.scope),
    toned(current ? state : UNKNOWN),
    make("ul", {}, ...endings),
  ];
  return { key, cells };
}

/** @param {Grant} grant @param {Receipt[]} steps @returns {Receipt[]} */
function openOver({ target, hold }, steps) {
  const closed = new Set(steps.map((step) => step.hold?.closes));
  /** @param {Receipt["target"]} held */
  const covers = ({ app, scope }) => (!app || app === target.app) && (!scope || scope === target.scope);
  return steps.filter(
    (step) => step.id === hold?.id || (step.hold?.action === "hold" && !isOfRecovery(step) && !closed.has(step.id) && covers(step.target)),
  );
}
