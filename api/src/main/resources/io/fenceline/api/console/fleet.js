// @ts-check
// The hosts, their components and the log nodes, and who holds receipts open.

/** @import {Host, Laggard, LogNode, Member, Status} from "./api.js" */
/** @import {Content} from "./dom.js" */
import * as api from "./api.js";
import { byId, count, duration, fill, make, messageOf, show, toned } from "./dom.js";
import { receiptLink } from "./receipts.js";

const REGISTRY_REFRESH_MILLIS = 3000;

/** Agents renew several times a second. */
const SILENT_MILLIS = 1000;

/** @type {Map<number, Member>} */
let members = new Map();
let version = -1;
let fetchedAt = -Infinity;
let ifNoMembers = "";

/**
 * Fetches the registry if it has changed, but not at every step of a churn, and says whether it tried.
 * @param {Status} status
 */
export async function refreshRegistry(status) {
  if (status.registry_version === version || performance.now() - fetchedAt < REGISTRY_REFRESH_MILLIS) return false;
  fetchedAt = performance.now();
  try {
    const registry = await api.registry();
    members = new Map(registry.components.map((member) => [member.number, member]));
    version = registry.version;
    ifNoMembers = "No component matches.";
  } catch (error) {
    ifNoMembers = messageOf(error);
  }
  return true;
}

/** @param {Status} status */
export function drawFleet(status) {
  const hosts = status.hosts.toSorted(
    (a, b) => unwell(b) - unwell(a) || a.host.localeCompare(b.host, "en", { numeric: true }),
  );
  const expired = hosts.filter((host) => host.lease_expired).length;
  show("fleet", count(hosts.reduce((sum, host) => sum + host.components, 0)));
  show("fleet-note", `on ${count(hosts.length)} hosts` + (expired ? `, ${count(expired)} fenced` : ""));
  fill("hosts", hosts, (host) => hostRow(status, host), "No agent has joined.");
  fill("nodes", status.nodes, (node) => [node.name, node.address, nodeState(status, node)], "");
  const holders = status.open_receipts ? hosts.flatMap((host) => holdersOn(status, host)) : [];
  fill("holders", holders, (row) => row, "Nothing is holding a receipt up.");
  drawComponents(status);
}

/** @param {Status} status */
export function drawComponents(status) {
  const filter = /** @type {HTMLInputElement} */ (byId("filter")).value.toLowerCase();
  const tables = new Map(status.hosts.map((host) => [host.table, host]));
  const laggards = new Map(status.hosts.flatMap((host) => host.laggards.map((l) => [l.component, l])));
  const rows = [...members.values()]
    .filter((m) => `${m.name} ${m.kind} ${m.owner} ${m.host}`.toLowerCase().includes(filter))
    .map((member) => ({ member, ...componentState(tables.get(member.table), laggards.get(member.number)) }))
    .sort((a, b) => b.rank - a.rank);
  fill("components", rows, ({ member: m, tone, text }) => [m.name, m.kind, m.owner, m.host, toned(tone, text)], ifNoMembers);
}

/** @param {Host} host */
const silent = (host) => host.millis_since_renewal > SILENT_MILLIS;

/** @param {Host} host */
const unwell = (host) => Number(silent(host) || Boolean(host.trouble));

/** @param {Status} status @param {Host} host @returns {Content[]} */
function hostRow(status, host) {
  const left = Math.max(0, status.lease_millis - host.millis_since_renewal);
  const meter = make("meter", { max: status.lease_millis, value: left });
  return [host.host, count(host.components), make("span", {}, meter, duration(left)), hostState(host)];
}

/** @param {Host} host */
function hostState(host) {
  if (host.lease_expired) return toned("bad", "fenced: lease expired");
  if (silent(host)) return toned("warn", `silent for ${duration(host.millis_since_renewal)}`);
  return host.trouble ? toned("warn", host.trouble) : toned("good", "renewing");
}

/**
 * @param {Host | undefined} host @param {Laggard | undefined} laggard
 * @returns {{rank: number, tone: "good" | "warn" | "bad" | "faint", text: string}}
 */
function componentState(host, laggard) {
  if (!host) return { rank: 0, tone: "faint", text: "gone" };
  if (host.lease_expired) return { rank: 2, tone: "bad", text: "fenced: lease expired" };
  if (laggard?.held.length) return { rank: 4, tone: "warn", text: "in an effect on a revoked grant" };
  if (laggard?.cause) return { rank: 3, tone: "warn", text: `fenced: ${laggard.cause}` };
  if (silent(host)) return { rank: 2, tone: "warn", text: "its host is silent" };
  return laggard ? { rank: 1, tone: "faint", text: "catching up" } : { rank: 1, tone: "good", text: "up to date" };
}

/** @param {Status} status @param {LogNode} node */
function nodeState(status, node) {
  if (!node.reachable) return toned("bad", "unreachable");
  if (node.trouble) return toned("warn", node.trouble);
  if (!status.leader) return toned("warn", "no leader known");
  return toned("good", node.name === status.leader ? "leader" : "follower");
}

/** @param {Status} status @param {Host} host @returns {Content[][]} */
function holdersOn(status, host) {
  if (host.lease_expired || !host.components) return [];
  /** @param {number} through */
  const allAfter = (through) => make("span", {}, "from ", receiptLink(through + 1));
  const rows = host.laggards.flatMap((laggard) => {
    const who = members.get(laggard.component)?.name ?? `component ${laggard.component}`;
    if (laggard.held.length) {
      const links = make("span", {}, ...laggard.held.slice(0, 8).map(receiptLink));
      return [[who, host.host, "It is still inside an effect on the revoked grant.", links]];
    }
    return laggard.cause || laggard.acknowledged_through >= status.position
      ? []
      : [[who, host.host, "It has not acknowledged yet.", allAfter(laggard.acknowledged_through)]];
  });
  if (silent(host) && host.reported_through < status.position) {
    const why = "Its agent is silent. They count as fenced once its lease has certainly run out.";
    rows.unshift([`All ${count(host.components)} components`, host.host, why, allAfter(host.reported_through)]);
  }
  return rows;
}
