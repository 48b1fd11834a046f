// Verifies a receipt and its roll call, as docs/receipt-format.md describes.
import { existsSync, readFileSync } from 'node:fs';
import { check, micros, only, parseStrictly, same } from './encodings.mjs';
import { weakGuards } from './guards.mjs';
import { afterRecovery, declarationsHash, registryDigest, registryLeaf, revokeLeaf, revokes, sealLeaf, shortfalls, statementFields } from './leaves.mjs';
import { checkLeaf } from './merkle.mjs';
import { openLog } from './trust.mjs';

/** @import {Trust} from './trust.mjs' */

const LIST_LIMIT = 256;
const HOST_LIMIT = 32;
const ABSENT_LIMIT = 32;

/**
 * Whom a seal's or a roll call's lists name for one receipt.
 * @param {any} r @param {any[]} fences @param {number[]} tables
 */
function exceptions(r, fences, tables) {
  const causes = new Map(fences.filter((f) => f.after < r.id).map((f) => [f.component, f.cause]));
  const listed = new Set(tables);
  const hosts = new Map();
  const named = [];
  let count = 0;
  for (const c of r.components) {
    const { host, table } = c;
    if (causes.has(c.number)) {
      named.push({ ...c, outcome: 'fenced', cause: causes.get(c.number) });
    } else if (listed.has(table)) {
      hosts.set(table, { host, table, components: (hosts.get(table)?.components ?? 0) + 1 });
    } else {
      continue;
    }
    count++;
  }
  const byTable = [...hosts.values()].sort((a, b) => a.table - b.table);
  return { causes, listed, count, named: named.slice(0, LIST_LIMIT), hosts: byTable.slice(0, HOST_LIMIT) };
}

/** @param {any} r @param {any} seal */
function checkOutcomes(r, seal) {
  const found = exceptions(r, seal.fenced, seal.expired_tables);
  const otherwise = seal.blocked_at_host ? 'blocked_at_host' : undefined;
  for (const c of r.components) {
    const { number, name, kind, owner, host, table, enforcement } = c;
    const cause = found.causes.get(number) ?? (found.listed.has(table) ? 'lease_expired' : otherwise);
    const outcome = cause ? 'fenced' : 'acknowledged';
    same(c, { number, name, kind, owner, host, table, enforcement, outcome, cause }, `component ${number}`);
  }
  const total = r.components.length;
  const blocked = otherwise ? total - found.count : 0;
  const fenced = found.count + blocked;
  same(r.counts, { total, acknowledged: total - fenced, fenced, pending: 0, blocked: blocked || undefined }, 'counts');
  same(r.fenced, found.named, 'fenced');
  same(r.expired_hosts, found.hosts, 'expired_hosts');
}

/** @param {any} r @param {any[]} work the seal's @returns {string} what it proves */
function checkOpenWork(r, work) {
  const members = new Map(r.components.map((/** @type {any} */ { number, name, kind, owner, host, table, enforcement }) =>
    [number, { number, name, kind, owner, host, table, enforcement }]));
  const named = work.filter((w) => members.has(w.component)).map((w) => ({ ...w, component: members.get(w.component) }));
  same(r.open_work, named.length ? named.slice(0, LIST_LIMIT) : undefined, 'open_work');
  const killed = named.filter((w) => w.killed_by).length;
  const lifted = named.filter((w) => w.lifted_by).length;
  return (named.length ? `; had work open: ${named.length}` : '') + (killed ? `; killed: ${killed}` : '') +
    (lifted ? `; freed by a lift: ${lifted}` : '');
}

/** @param {Buffer} bytes @param {any} r a verified receipt @param {Trust} trust @returns {string} */
function verifyRollCall(bytes, r, trust) {
  const call = parseStrictly(bytes);
  const { statement, proof } = call;
  only(statement, 'first last at silent silent_tables');
  only(proof, 'leaf checkpoint endorsement');
  const fields = statementFields(statement, statement.silent, statement.silent_tables);
  checkLeaf(openLog(proof, trust), proof.leaf, [1, 'C', fields], 'the roll call');
  check(statement.first <= r.id && r.id <= statement.last, 'the roll call is for other revokes');
  const found = exceptions(r, statement.silent, statement.silent_tables);
  const counts = { total: r.counts.total, confirmed: r.counts.total - found.count, silent: found.count };
  const lists = { silent: found.named, silent_hosts: found.hosts };
  same(call, { format: 1, cluster: r.cluster, id: r.id, counts, ...lists, statement, proof }, 'the roll call');
  return `; ${counts.confirmed} confirmed; ${counts.silent} silent`;
}

/** @param {string} file */
export const rollCallOf = (file) => `${file.replace(/\.json$/, '')}.roll-call`;

/**
 * Checks `absent`, and the format, which says how they are counted.
 * @param {any} r @param {any[]} declared @param {number} ofLeaves their highest version
 * @returns {string} how many components are lacking, if any
 */
function checkAbsent(r, declared, ofLeaves) {
  const unmet = shortfalls(declared, r.components);
  const [byName, byKind] = ['name', 'kind'].map((by) =>
    unmet.reduce((sum, each) => sum + (each.declared[by] ? each.declared.count - each.registered : 0), 0));
  const mayOverlap = byName > 0 && byKind > 0;
  check(r.format === ofLeaves || (mayOverlap && r.format === 4 && ofLeaves < 4), 'format was changed');
  const [components, bound] = r.format < 4 ? [byName + byKind, 'up to '] : [Math.max(byName, byKind), 'at least '];
  same(r.absent, components ? { components, declarations: unmet.slice(0, ABSENT_LIMIT) } : undefined, 'absent');
  return components ? `${mayOverlap ? bound : ''}${components}` : '';
}

/** @param {string} file its name @param {Buffer} bytes @param {Trust} trust @returns {string} what was proven */
export function verifyReceipt(file, bytes, trust) {
  const r = parseStrictly(bytes);
  check([1, 2, 3, 4, 5].includes(r.format), `this is receipt format ${r.format}, and only formats 1 to 5 are known`);
  check(r.state === 'complete' && r.proof, 'only the full form of a complete receipt has a proof');
  only(r, 'format cluster id state target epoch known requester requested accepted bound_millis ' +
    'last_stale completed registry_version counts fenced expired_hosts components proof',
    'ended case hold recovery restored absent open_work');
  const { proof } = r;
  only(proof, 'salt seal revoke_leaf registry_leaf seal_leaf checkpoint endorsement', 'declared');
  check(!('declared' in proof) || proof.declared.length > 0, 'declared is empty');
  const log = openLog(proof, trust);
  const revoke = revokeLeaf(r, proof.salt);
  const registry = registryLeaf(r.registry_version, registryDigest(r.components), proof.declared && declarationsHash(proof.declared));
  const seal = sealLeaf(proof.seal);
  checkLeaf(log, proof.revoke_leaf, revoke, 'the revoke');
  checkLeaf(log, proof.registry_leaf, registry, 'the list of components');
  checkLeaf(log, proof.seal_leaf, seal, 'the seal');
  const lacking = checkAbsent(r, proof.declared ?? [], Math.max(revoke[0], registry[0], seal[0]));
  check(proof.seal.first <= r.id && r.id <= proof.seal.last, 'the seal is for other revokes');
  checkOutcomes(r, proof.seal);
  const work = checkOpenWork(r, proof.seal.open_work ?? []);
  same(r.completed, proof.seal.at, 'completed');
  check(r.restored === proof.seal.restored, 'restored was changed');
  const sealed = micros(r.completed.latest);
  const deadline = micros(r.accepted.latest) + BigInt(r.bound_millis) * 1000n;
  check(micros(r.last_stale) === (sealed < deadline ? sealed : deadline), 'last_stale was changed');
  const ended = 'ended' in r && revokes(r) ? `; live grants ended: ${r.ended}` : '';
  const restored = r.restored ? '; closed after a restore' : '';
  const absent = lacking ? `; declared components absent: ${lacking}` : '';
  const beside = rollCallOf(file);
  const called = existsSync(beside) ? verifyRollCall(readFileSync(beside), r, trust) : '';
  const action = r.hold?.action;
  if (action === 'lift') {
    const confirms = !r.target.patient && !r.target.app;
    const lift = confirms ? `a LIFT of hold ${r.hold.closes} from ${r.hold.covered} confirmed grants alone` : `a LIFT of hold ${r.hold.closes}`;
    return `receipt ${r.id}: ${lift}, which stopped nothing${afterRecovery(r.recovery)}; signed by ${log.signers}`;
  }
  const held = action === 'hold' ? `a HOLD of ${r.hold.covered} live grants, which revoked nothing; until it is lifted, ` : '';
  const barred = action === 'revoke_and_bar' ? '; the app was barred' : '';
  return `receipt ${r.id}: ${held}the guarded work of all ${r.counts.total} components stopped by ${r.last_stale}` +
    `${called}${work}${ended}${barred}${restored}${afterRecovery(r.recovery)}${absent}${weakGuards(r.components)}; signed by ${log.signers}`;
}
