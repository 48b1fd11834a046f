// The hosts, their components and the log nodes, and who holds receipts open.

/** @import {Host, Member, Status} from "./api.js" */
/** @import {Row} from "./dom.js" */
import * as api from "./api.js";
import { receiptLink } from "./dialog.js";
import { byId, count, counted, duration, fill, make, messageOf, show, toned } from "./dom.js";
import { absentState, componentState, currentHosts, hostState, nodeState, silent, stoppedGrant, UNKNOWN, weakness, withWeakness } from "./wording.js";

const REGISTRY_REFRESH_MILLIS = 3000;
const LINKS_SHOWN = 8;
const VERSIONS_KEPT = 1000;

/** @type {Map<number, Member>} */
let members = new Map();
/** The declarations that the members do not meet. @type {import("./api.js").Shortfall[]} */
let unmet = [];
/** Undefined while the registry is not known. @type {Member[] | undefined} */
let weak;
/** @type {Map<number, Member[]>} */
const weakByVersion = new Map();
/** The versions that are still to be fetched, the first of which is under way. @type {Set<number>} */
const wanted = new Set();
let version = -1;
let fetchedAt = -Infinity;
let ifNoMembers = "Loading.";

/** Fetches the registry if it has changed, but not at every step of a churn. @param {Status} status */
export async function refreshRegistry(status) {
  if (status.registry_version === version || performance.now() - fetchedAt < REGISTRY_REFRESH_MILLIS) return;
  fetchedAt = performance.now();
  try {
    const registry = await api.registry();
    members = new Map(registry.components.map((member) => [member.number, member]));
    unmet = registry.absent?.declarations ?? [];
    weak = registry.components.filter(weakness);
    version = registry.version;
    ifNoMembers = "No component matches.";
  } catch (error) {
    members = new Map();
    unmet = [];
    weak = undefined;
    version = -1;
    ifNoMembers = `Cannot list them: ${messageOf(error)}.`;
  }
}

/**
 * The components of a registry version that are not fully guarded. Another version than the list's is fetched for a later
 * drawing, one at a time.
 * @param {number} [asked] none for the list as it is @returns {Member[] | undefined} undefined if they are not known
 */
export function weakGuardsAt(asked = version) {
  if (asked === version) return weak;
  if (!weakByVersion.has(asked) && !wanted.has(asked) && wanted.add(asked).size === 1) void fetchWeakGuards();
  return weakByVersion.get(asked);
}

async function fetchWeakGuards() {
  for (const asked of wanted) {
    const registry = await api.registry(asked).catch(() => undefined);
    if (weakByVersion.size === VERSIONS_KEPT) weakByVersion.clear();
    if (registry) weakByVersion.set(asked, registry.components.filter(weakness));
    wanted.delete(asked);
  }
}

/** @param {Status} status @param {boolean} current if not, only names are shown */
export function drawFleet(status, current) {
  const hosts = status.hosts.toSorted(
    (a, b) => unwell(b) - unwell(a) || a.host.localeCompare(b.host, "en", { numeric: true }),
  );
  const machines = currentHosts(status);
  const expired = machines.filter((host) => host.lease_expired).length;
  const where = `on ${counted(machines.length, "host")}${expired ? `, ${count(expired)} fenced` : ""}`;
  show("fleet", current ? count(hosts.reduce((sum, host) => sum + host.components, 0)) : "–");
  show("fleet-note", current ? where : "");
  fill("hosts", hosts, (host) => hostRow(status, host, current), current ? "No agent has joined." : "Unknown.");
  fill(
    "nodes",
    status.nodes,
    (node) => ({ key: node.name, cells: [placed(node.name, node), node.address, toned(current ? nodeState(status, node) : UNKNOWN)] }),
    "Unknown.",
  );
  const holders = current && status.open_receipts ? hosts.flatMap((host) => holdersOn(status, host)) : [];
  const none = status.open_receipts ? "No component is known to hold one up." : "Nothing is holding a receipt up.";
  fill("holders", holders, (row) => row, current ? none : "Unknown.");
  drawComponents(status, current);
}

/** @param {Status} status @param {boolean} current */
function drawComponents(status, current) {
  const filter = /** @type {HTMLInputElement} */ (byId("filter")).value.trim().toLowerCase();
  const tables = new Map(status.hosts.map((host) => [host.table, host]));
  const laggards = new Map(status.hosts.flatMap((host) => host.laggards.map((l) => [l.component, l])));
  const lacking = unmet.map(({ declared: { name, kind, owner = "", count: declared }, registered }) => ({
    member: { number: name ? `name ${name}` : `kind ${kind}`, name: name ?? "(any)", kind: kind ?? "(any)", owner, host: "" },
    state: absentState(registered, declared),
  }));
  const present = [...members.values()].map((member) => ({
    member,
    state: withWeakness(member, componentState(status, tables.get(member.table), laggards.get(member.number))),
  }));
  const rows = [...lacking, ...present]
    .filter(({ member: m }) => `${m.name} ${m.kind} ${m.owner} ${m.host}`.toLowerCase().includes(filter))
    .sort((a, b) => b.state.rank - a.state.rank);
  show("components-note", members.size && version < status.registry_version ? "(the list is a few seconds old)" : "");
  fill(
    "components",
    rows,
    ({ member: m, state }) => ({
      key: m.number,
      cells: [m.name, m.kind, m.owner, m.host, toned(current ? state : UNKNOWN)],
    }),
    current ? ifNoMembers : "Unknown.",
  );
}

/** @param {string} name @param {{site?: string}} where */
const placed = (name, { site }) => (site ? `${name} at ${site}` : name);

/** @param {Host} host @returns {number} */
const unwell = (host) => Number(hostState(host).tone !== "good");

/** @param {Status} status @param {Host} host @param {boolean} current @returns {Row} */
function hostRow(status, host, current) {
  const key = `${host.table} ${host.host}`;
  if (!current) return { key, cells: [placed(host.host, host), "–", "–", toned(UNKNOWN)] };
  const left = Math.max(0, status.lease_millis - host.millis_since_renewal);
  const lease = make("span", {}, make("meter", { max: status.lease_millis, value: left }), duration(left));
  return { key, cells: [placed(host.host, host), count(host.components), lease, toned(hostState(host))] };
}

/** @param {Status} status @param {Host} host @returns {Row[]} */
function holdersOn(status, host) {
  if (host.lease_expired || !host.components) return [];
  /** @param {number} through */
  const allAfter = (through) => make("span", {}, "from ", receiptLink(through + 1));
  /** @type {Row[]} */
  const rows = host.laggards.flatMap(({ component: key, held, cause, acknowledged_through: through }) => {
    const who = members.get(key)?.name ?? `component ${key}`;
    if (held.length) {
      const links = make("span", {}, ...held.slice(0, LINKS_SHOWN).map(receiptLink));
      return [{ key, cells: [who, host.host, `It is still inside an effect on the ${stoppedGrant(status)}.`, links] }];
    }
    return cause || through >= status.position
      ? []
      : [{ key, cells: [who, host.host, "It has not acknowledged yet.", allAfter(through)] }];
  });
  if (silent(host) && host.reported_through < status.position) {
    const why = "Its agent is silent. They count as fenced once its lease has certainly run out.";
    const who = `All ${counted(host.components, "component")}`;
    rows.unshift({ key: `table ${host.table}`, cells: [who, host.host, why, allAfter(host.reported_through)] });
  }
  return rows;
}
