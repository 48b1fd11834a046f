// What the console says about receipts, components, hosts, log nodes and the whole. It claims only what the API's data shows.

/** @import {Absent, Closed, Grant, Host, Laggard, LogNode, Member, Receipt, Status} from "./api.js" */
/** @import {State} from "./dom.js" */
import { followsRestore, isOfRecovery, unfinishedRecovery } from "./api.js";
import { count, counted, duration, utc } from "./dom.js";

/** Agents renew several times a second. */
const SILENT_MILLIS = 1000;

export const GUARDS_UNKNOWN = "it is not known whether every component had a full guard";

const CREDENTIALS_NAMED = 3;

/** Stands for any state while the view cannot be confirmed. @type {State} */
export const UNKNOWN = { tone: "faint", text: "unknown" };

/** Why a component counts as stopped without having acknowledged. Those that warn reach the headline. @type {Record<string, State>} */
const CAUSES = {
  barred: { tone: "warn", text: "fenced: it does not answer" },
  exited: { tone: "warn", text: "fenced: its process has ended" },
  released: { tone: "faint", text: "it has closed its guard" },
  lease_expired: { tone: "bad", text: "fenced: lease expired" },
  blocked_at_host: { tone: "faint", text: "blocked at its host" },
};

/** @param {string} cause @returns {State} */
const causeState = (cause) => CAUSES[cause] ?? { tone: "warn", text: `fenced: ${cause}` };

/** What a revoke ended. Receipts of format 1 have no count. @param {Pick<Receipt, "id" | "known" | "ended" | "hold">} receipt @returns {State} */
export function endedState({ id, known, ended, hold }) {
  if (hold?.action === "lift") return { tone: "faint", text: "nothing: a lift" };
  if (hold?.action === "hold") return { tone: "faint", text: `nothing: a hold of ${counted(hold.covered, "live grant")}` };
  if (ended) return { tone: "good", text: counted(ended, "grant") };
  if (!known) return { tone: "warn", text: followsRestore(id) ? "nothing: no grant is known" : "nothing: never granted" };
  return ended === 0 ? { tone: "warn", text: "nothing: no live grant" } : { tone: "faint", text: "not recorded" };
}

/**
 * What a revoke that is wider than the search ended of it. The receipt's own count has other grants in it too.
 * @param {Receipt} receipt @param {Grant[]} grants those that were searched for
 * @param {number} [omittedThrough] the last revoke that was not examined @returns {State}
 */
export function endedOfSearch({ id }, grants, omittedThrough = 0) {
  const own = grants.filter((grant) => grant.ended_by.includes(id)).length;
  if (own) return { tone: "good", text: `${counted(own, "grant")} of this patient` };
  return id <= omittedThrough || grants.some((grant) => grant.perhaps_ended_by.includes(id))
    ? { tone: "faint", text: "cannot tell" }
    : { tone: "warn", text: "nothing that you searched for" };
}

/** Which of the grants that a revoke ended have been given again. @param {Grant[]} ended @returns {string} empty for none */
export function liveAgain(ended) {
  const live = ended.filter((grant) => grant.live).length;
  if (!live) return "";
  const held = ended.filter((grant) => grant.status.state === "held").length;
  if (held && ended.length === 1) return "the grant was given again, and is on hold";
  if (held) return `${count(live)} of its ${count(ended.length)} grants ${live === 1 ? "was" : "were"} given again, with ${count(held)} on hold`;
  return ended.length === 1 ? "the grant is live now" : `${count(live)} of its ${count(ended.length)} grants ${live === 1 ? "is" : "are"} live now`;
}

/**
 * @param {Receipt} receipt @param {boolean} current @param {Member[] | undefined} weak its components that were not fully guarded, if that is known
 * @param {string} again as `liveAgain` gives it @param {Closed} [closed] what has closed its hold or bar @returns {State}
 */
export function outcome(receipt, current, weak, again, closed) {
  const { total } = receipt.counts;
  if (!receipt.completed) return { tone: "warn", text: current ? "pending" : "pending when last seen" };
  const action = receipt.hold?.action;
  if (action === "lift") return { tone: "faint", text: lifted(receipt) };
  const buts = [
    again,
    action === "hold" && !closed && "access stops only while the hold is open",
    closed && closing(closed, receipt),
    endedState(receipt).tone === "warn" && "it ended nothing",
    receipt.absent && absent(receipt.absent, receipt.format < 4 ? "up to" : "at least"),
    !total && "no component was registered",
    total > 0 && !weak && GUARDS_UNKNOWN,
  ].filter(Boolean);
  const remarks = unusual(receipt, weak ?? []);
  const barred = action === "revoke_and_bar" ? ["the app was barred"] : [];
  const verdict = buts.length ? `complete, but ${buts.join(", and ")}` : `complete: all ${count(total)} stopped their guarded work`;
  return { tone: buts.length || remarks.length ? "warn" : "good", text: [verdict, ...remarks, ...barred].join("; ") };
}

/** @param {Closed} closed @param {Receipt} receipt the one that opened it @returns {string} */
export const closing = ({ by, revoked }, { hold }) =>
  `the ${hold?.action === "hold" ? "hold" : "bar"} has since ${revoked ? "become a revoke," : "been lifted"} by receipt ${by}`;

/** Work on a hold's grant goes on once that is lifted, so with none open, only a revoke can wait for it. @param {Status} status @returns {string} */
export const stoppedGrant = (status) => (status.holds?.open || unfinishedRecovery(status) ? "held or revoked grant" : "revoked grant");

/** A lift does not say whether it closed a bar, under which no grant is live. @param {Receipt} receipt @returns {string} */
function lifted(receipt) {
  const { closes, covered = 0 } = receipt.hold ?? {};
  if (isOfRecovery(receipt) && !covered) return `recovery ${closes} holds no grant any more`;
  if (isOfRecovery(receipt)) return `${counted(covered, "grant")} confirmed; recovery ${closes} holds any others as before`;
  if (receipt.target.patient || covered) return `hold ${closes} was lifted`;
  return `bar or hold ${closes} was lifted, so the app can be granted again unless it has another`;
}

/** Who held a complete receipt up, or was not held in full. @param {Receipt} receipt @param {Member[]} weak @returns {string[]} */
function unusual({ open_work: work = [], expired_hosts: hosts }, weak) {
  /** @param {string[]} names @returns {string} */
  const some = (names) => (names.length > 1 ? `${names[0]} and others` : names[0]);
  const killed = work.filter((each) => each.killed_by).map((each) => each.component.name);
  const worked = work.filter((each) => !each.killed_by).map((each) => each.component.name);
  return [
    weak.length > 0 && `${some(weak.map(({ name }) => name))} not fully guarded`,
    killed.length > 0 && `${some(killed)} killed at the deadline`,
    worked.length > 0 && `${some(worked)} had work open`,
    hosts.length > 0 && `lease expired on host ${some(hosts.map(({ host }) => host))}`,
  ].filter((text) => typeof text === "string");
}

/** An absent name may be of a kind that is lacking too. @param {Absent} lacking @param {string} bound @returns {string} */
function absent({ components, declarations }, bound = "at least") {
  const lacked = (/** @type {"name" | "kind"} */ by) =>
    declarations.reduce((sum, each) => sum + (each.declared[by] ? each.declared.count - each.registered : 0), 0);
  const exact = !(lacked("name") && lacked("kind")) && lacked("name") + lacked("kind") === components;
  return `${exact ? "" : `${bound} `}${counted(components, "declared component")} absent`;
}

/** @param {Host} host @returns {boolean} */
export const silent = (host) => host.millis_since_renewal > SILENT_MILLIS;

/** @param {Host} host @returns {State} */
export function hostState(host) {
  if (host.lease_expired) return CAUSES.lease_expired;
  if (silent(host)) return { tone: "warn", text: `silent for ${duration(host.millis_since_renewal)}` };
  return host.trouble ? { tone: "warn", text: host.trouble } : { tone: "good", text: "renewing" };
}

/**
 * A higher rank is listed first. Nothing here shows that a component is running, so none is called well.
 * @param {Status} status @param {Host | undefined} host @param {Laggard | undefined} laggard @returns {State & {rank: number}}
 */
export function componentState(status, host, laggard) {
  if (!host) return { rank: 0, tone: "faint", text: "gone" };
  if (host.lease_expired) return { rank: 2, ...CAUSES.lease_expired };
  if (laggard?.held.length) return { rank: 4, tone: "warn", text: `in an effect on a ${stoppedGrant(status)}` };
  if (laggard?.cause) return { rank: 3, ...causeState(laggard.cause) };
  if (silent(host)) return { rank: 2, tone: "warn", text: "its host is silent" };
  return { rank: 1, tone: "faint", text: laggard ? "catching up" : "no revoke waits for it" };
}

/** What a component's guard lacks, against the default. @param {Member} member @returns {string} empty for nothing */
export function weakness({ enforcement }) {
  if (enforcement === "kernel-timer" || enforcement === "receiver-gated") return "";
  if (enforcement.endsWith("-observing")) return "observing";
  if (enforcement.endsWith("-sinks-only") || enforcement === "receiver") return "no gate";
  if (enforcement.endsWith("-sidecar")) return "only what passes its sidecar";
  if (enforcement === "unencrypted-topic") return "unencrypted topic";
  return enforcement === "self-reported" ? "trusted to stop itself" : `enforcement "${enforcement}"`;
}

/** @param {Member} member @param {State & {rank: number}} state @returns {State & {rank: number}} */
export function withWeakness(member, state) {
  const lack = weakness(member);
  if (!lack) return state;
  return { rank: state.rank + 0.5, tone: state.tone === "bad" ? "bad" : "warn", text: `${state.text}; not fully guarded: ${lack}` };
}

/** @param {number} registered @param {number} declared @returns {State & {rank: number}} */
export function absentState(registered, declared) {
  return { rank: 5, tone: "bad", text: `absent: ${count(registered)} of ${count(declared)} registered` };
}

/** @param {Status} status @param {LogNode} node @returns {State} */
export function nodeState(status, node) {
  if (!node.reachable) return { tone: "bad", text: "unreachable" };
  if (node.trouble) return { tone: "warn", text: node.trouble };
  return { tone: "good", text: node.name === status.leader ? "leader" : "follower" };
}

/** A rebooted host has an expired table beside its new one for a while. @param {Status} status @returns {Host[]} */
export function currentHosts(status) {
  const leased = new Set(status.hosts.filter((host) => !host.lease_expired).map((host) => host.host));
  return status.hosts.filter((host) => !host.lease_expired || !leased.has(host.host));
}

/** Names the first few credentials in trouble, with their ends. @param {Status} status @returns {string} */
function troubled({ credentials }) {
  const named = (credentials?.listed ?? [])
    .filter(({ trouble }) => trouble)
    .slice(0, CREDENTIALS_NAMED)
    .map(({ kind, name, ends, trouble }) => `${kind} "${name}"${ends ? `, valid until ${utc(ends)}` : ""} (${trouble})`);
  return [...named, ...(named.length < (credentials?.in_trouble ?? 0) ? ['"fenceline status" lists them all'] : [])].join("; ");
}

/**
 * All that is wrong, the worst first; or that nothing is. A weaker guard is a setting and no fault, so it comes last.
 * @param {Status} status @param {Member[] | undefined} weak @returns {State[]}
 */
export function headlines(status, weak) {
  const hosts = currentHosts(status);
  const leased = hosts.filter((host) => !host.lease_expired);
  const fenced = hosts.length - leased.length;
  const laggards = leased.flatMap((host) => host.laggards);
  const down = status.nodes.filter((node) => !node.reachable).length;
  const spare = Math.ceil(status.nodes.length / 2) - 1 - down;
  const lostSites = [...new Set(status.nodes.map((node) => node.site))].filter(
    (site) => site && !status.nodes.some((node) => node.site === site && node.reachable),
  );
  const among = lostSites.length ? `, with all at ${lostSites.join(" and ")}` : "";
  const unreachable = `${down} of ${counted(status.nodes.length, "log node")} unreachable${among}`;
  const holding = laggards.filter((laggard) => laggard.held.length).length;
  const stopped = laggards.filter(({ cause }) => cause && causeState(cause).tone !== "faint").length;
  const quiet = leased.filter(silent).length;
  const hostTroubles = leased.filter((host) => host.trouble).length;
  const nodeTroubles = status.nodes.filter((node) => node.reachable && node.trouble).length;
  const credentials = status.credentials?.in_trouble ?? 0;
  const recovery = unfinishedRecovery(status);

  /** @type {[boolean, State["tone"], string][]} */
  const checks = [
    [spare < 0, "bad", `${unreachable}: no revoke can be accepted`],
    [fenced > 0 && !leased.length, "bad", "Every host is fenced: no component can work"],
    [fenced > 0 && leased.length > 0, "bad", `${count(fenced)} of ${counted(hosts.length, "host")} fenced`],
    [down > 0 && spare === 0, "bad", `${unreachable}: one more stops everything`],
    [Boolean(status.absent), "bad", status.absent ? `${absent(status.absent)}: no receipt covers them` : ""],
    [Boolean(status.time_in_doubt), "warn", 'The time is in doubt, so grants are only held at their ends: see "fenceline status"'],
    [Boolean(recovery), "warn", `A recovery is unfinished, and holds ${counted(recovery?.unconfirmed ?? 0, "grant")}`],
    [holding > 0, "warn", `${counted(holding, "component")} in an effect on a ${stoppedGrant(status)}`],
    [Boolean(status.set_aside), "warn", `Set aside by an operator: ${status.set_aside?.join(", ")}`],
    [quiet > 0, "warn", `${counted(quiet, "host")} silent`],
    [down > 0 && spare > 0, "warn", unreachable],
    [nodeTroubles > 0, "warn", `${counted(nodeTroubles, "log node")} in trouble`],
    [hostTroubles > 0, "warn", `${counted(hostTroubles, "host")} in trouble`],
    [credentials > 0, "warn", `${counted(credentials, "credential")} in trouble: ${troubled(status)}`],
    [stopped > 0, "warn", `${counted(stopped, "component")} fenced`],
    [!hosts.length, "warn", "No host has joined"],
  ];
  const wrong = checks.filter(([holds]) => holds).map(([, tone, text]) => ({ tone, text }));
  /** @type {State[]} */
  const states = wrong.length ? wrong : [{ tone: "good", text: "Healthy: every log node and host answers" }];
  if (!weak) return [...states, { tone: "warn", text: "The components' guards are not known" }];
  return weak.length ? [...states, { tone: "warn", text: `${counted(weak.length, "component")} not fully guarded` }] : states;
}
