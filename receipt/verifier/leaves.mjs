// The fields of each kind of leaf that receipts and bundles share.
import { createHash } from 'node:crypto';
import { base64, check, moment, only, optionalTime, same, sha256, text, time, u32, u64, u8 } from './encodings.mjs';

/** @import {Leaf} from './merkle.mjs' */

const CAUSES = ['barred', 'exited', 'released', 'lease_expired', 'blocked_at_host'];
/** In order of their bits in a seal's leaf. */
const SEAL_FLAGS = ['blocked_at_host', 'restored'];

/** The kind of leaf of each action on a hold. */
const ACTIONS = new Map([['hold', 'H'], ['lift', 'L'], ['revoke', 'R'], ['revoke_and_bar', 'B']]);

/** Whether a receipt, or a bundle's item, is of a revoke. @param {any} r */
export const revokes = (r) => !('hold' in r) || ['revoke', 'revoke_and_bar'].includes(r.hold.action);

/** @param {any} r @returns {Leaf} its leaf's version and kind, and the fields that only version 4 has */
function holdPart(r) {
  if (!('hold' in r)) return ['ended' in r ? 2 : 1, 'R', []];
  only(r.hold, 'action covered', 'closes reason');
  const { action, covered, closes = 0, reason = '' } = r.hold;
  const kind = ACTIONS.get(action) ?? '';
  check(kind !== '' && 'ended' in r && r.hold.closes !== 0 && r.hold.reason !== '', 'bad hold');
  return [4, kind, [u32(covered), u64(closes), text(reason)]];
}

/** @param {any} r @param {string} salt @returns {Leaf} */
export function revokeLeaf(r, salt) {
  const { patient = '', app = '', scope = '' } = r.target;
  const parts = Object.entries({ patient, app, scope });
  same(r.target, Object.fromEntries(parts.filter(([, part]) => part !== '')), 'target');
  check(typeof r.known === 'boolean', 'bad boolean');
  const [version, kind, hold] = holdPart(r);
  const fields = [
    base64(salt, 16), text(r.cluster), u64(r.id), text(patient), text(app), text(scope),
    u32(r.epoch), u8(Number(r.known)), text(r.requester), moment(r.requested), moment(r.accepted),
    u32(r.bound_millis), u64(r.registry_version), ...('ended' in r ? [u32(r.ended)] : []),
    ...hold, ...('case' in r ? [text(r.case)] : []),
  ];
  if (!('recovery' in r)) return [version, kind, fields];
  only(r.recovery, 'id from until');
  const { id, from, until } = r.recovery;
  return [4, 'G', [u64(id), time(from), time(until), u8(version), Buffer.from(kind), ...fields]];
}

/** @param {any} recovery a verified one, if any @returns {string} what the reader must know of it */
export const afterRecovery = (recovery) => recovery
  ? `; after RECOVERY ${recovery.id}, so revokes and hosts from ${recovery.from} to ${recovery.until} may be missing, ` +
    "and only the operator's word says that the lost log was off by then"
  : '';

/** @param {any} c */
export function memberBytes(c) {
  const names = [c.name, c.kind, c.owner, c.host].map(text);
  return Buffer.concat([u32(c.number), ...names, u32(c.table), text(c.enforcement)]);
}

/** @param {any[]} declared */
export function declarationsHash(declared) {
  const each = declared.map((d) => {
    only(d, 'count', 'name kind owner');
    check('name' in d !== 'kind' in d && !Object.values(d).includes(''), 'bad declaration');
    return Buffer.concat([...[d.name, d.kind, d.owner].map((part) => text(part ?? '')), u32(d.count)]);
  });
  return sha256(Buffer.concat(each));
}

/** The declarations that the components do not meet. @param {any[]} declared @param {Iterable<any>} components */
export function shortfalls(declared, components) {
  const counts = new Map();
  for (const { name, kind } of declared.length ? components : []) {
    for (const subject of [`name ${name}`, `kind ${kind}`]) counts.set(subject, (counts.get(subject) ?? 0) + 1);
  }
  return declared
    .map((d) => ({ declared: d, registered: counts.get('name' in d ? `name ${d.name}` : `kind ${d.kind}`) ?? 0 }))
    .filter((each) => each.registered < each.declared.count);
}

/** @param {number} version @param {Buffer} digest @param {Buffer} [declared] their hash, if there are any @returns {Leaf} */
export const registryLeaf = (version, digest, declared) =>
  declared ? [2, 'V', [u64(version), digest, declared]] : [1, 'V', [u64(version), digest]];

/** @param {any[]} components */
export function registryDigest(components) {
  const buckets = Array.from({ length: 256 }, () => createHash('sha256'));
  components.forEach((c, i) => {
    const bytes = memberBytes(c);
    check(i === 0 || components[i - 1].number < c.number, 'the components are out of order');
    buckets[c.number % 256].update(bytes);
  });
  return sha256(...buckets.map((bucket) => bucket.digest()));
}

/**
 * What seals and roll calls have in common.
 * @param {{first: number, last: number, at: any}} range @param {any[]} fences @param {number[]} tables
 */
export function statementFields(range, fences, tables) {
  const each = fences.flatMap((fence) => {
    only(fence, 'component after cause');
    return [u32(fence.component), u64(fence.after), u8(CAUSES.indexOf(fence.cause) + 1)];
  });
  return [
    u64(range.first), u64(range.last), moment(range.at), u32(fences.length), ...each,
    u32(tables.length), ...tables.map(u32),
  ];
}

/** @param {any} seal @returns {boolean} */
export const hasLiftedWork = (seal) => (seal.open_work ?? []).some((/** @type {any} */ work) => 'lifted_by' in work);

/** @param {any} work @param {number} version the seal's */
function workFields(work, version) {
  const lifted = 'lifted_by' in work;
  const ended = lifted ? 'lifted_by' : 'stopped_by';
  only(work, `component ${ended}`, 'killed_by');
  return [u32(work.component), time(work[ended]), ...optionalTime(work.killed_by), ...(version < 5 ? [] : [u8(Number(lifted))])];
}

/** @param {any} seal @returns {Leaf} */
export function sealLeaf(seal) {
  const set = SEAL_FLAGS.filter((flag) => seal[flag] === true);
  only(seal, ['first last at fenced expired_tables', ...set].join(' '), 'open_work');
  const fields = statementFields(seal, seal.fenced, seal.expired_tables);
  const flags = set.reduce((sum, flag) => sum + 2 ** SEAL_FLAGS.indexOf(flag), 0);
  if ('open_work' in seal) {
    check(seal.open_work.length > 0, 'open_work is empty');
    const version = hasLiftedWork(seal) ? 5 : 3;
    const work = seal.open_work.flatMap((/** @type {any} */ each) => workFields(each, version));
    return [version, 'S', [...fields, u8(flags), u32(seal.open_work.length), ...work]];
  }
  return flags === 0 ? [1, 'S', fields] : [2, 'S', [...fields, u8(flags)]];
}
