#!/usr/bin/env node
// Verifies Fenceline receipts offline, as docs/receipt-format.md describes. Needs Node 18 or later.
// Usage: node verify.mjs KEY_FILE RECEIPT...
// A roll call beside a receipt, as NAME.roll-call beside NAME.json, is verified with it.
// Prints a line for each receipt. Exits with 0 if all hold, 1 if any does not, and 2 on bad usage.
import { createHash, createPublicKey, verify as verifySignature } from 'node:crypto';
import { existsSync, readFileSync } from 'node:fs';

const CAUSES = ['barred', 'exited', 'released', 'lease_expired', 'blocked_at_host'];
/** In order of their bits in a seal's leaf. */
const SEAL_FLAGS = ['blocked_at_host', 'restored'];
const LIST_LIMIT = 256;
const HOST_LIMIT = 32;

/** @param {unknown} holds @param {string} reason */
function check(holds, reason) {
  if (!holds) throw new Error(reason);
}

/** @param {...Buffer} parts */
const sha256 = (...parts) => createHash('sha256').update(Buffer.concat(parts)).digest();

/** @param {string} encoded @param {number} length */
function base64(encoded, length) {
  const bytes = Buffer.from(encoded, 'base64');
  check(bytes.length === length && bytes.toString('base64') === encoded, 'bad base64');
  return bytes;
}

// Each encoder checks its value's type, so whatever is hashed has only one form in JSON.

/** @param {number} bytes @returns {(value: number) => Buffer} */
const unsigned = (bytes) => (value) => {
  check(Number.isSafeInteger(value) && value >= 0 && value < 256 ** bytes, 'bad integer');
  return Buffer.from(value.toString(16).padStart(2 * bytes, '0'), 'hex');
};
const [u8, u32, u64] = [1, 4, 8].map(unsigned);

/** @param {string} value */
function text(value) {
  check(typeof value === 'string' && Buffer.from(value).toString() === value, 'bad string');
  return Buffer.concat([u32(Buffer.byteLength(value)), Buffer.from(value)]);
}

/** @param {string} time @returns {bigint} microseconds since 1970 */
function micros(time) {
  check(typeof time === 'string' && /^.{20}\d{6}Z$/.test(time), 'bad time');
  const millis = `${time.slice(0, 23)}Z`;
  check(new Date(millis).toJSON() === millis, 'bad time');
  return BigInt(Date.parse(millis)) * 1000n + BigInt(time.slice(23, 26));
}

/** @param {{earliest: string, latest: string}} value */
function moment(value) {
  only(value, 'earliest latest');
  const bytes = Buffer.alloc(16);
  bytes.writeBigInt64BE(micros(value.earliest), 0);
  bytes.writeBigInt64BE(micros(value.latest), 8);
  return bytes;
}

/** @param {object} value @param {string} keys */
function only(value, keys) {
  const found = Object.keys(value).sort().join();
  check(found === keys.split(' ').sort().join(), `expected exactly the keys ${keys}`);
}

/** @param {any} given @param {any} derived @param {string} place */
function same(given, derived, place) {
  const sorted = (/** @type {string} */ _, /** @type {any} */ v) =>
    v?.constructor === Object ? Object.fromEntries(Object.entries(v).sort()) : v;
  check(JSON.stringify(given, sorted) === JSON.stringify(derived, sorted), `${place} was changed`);
}

/** JSON.parse hides repeated keys and fractions, so the tokens are looked at too. @param {Buffer} bytes */
function parseStrictly(bytes) {
  const source = new TextDecoder('utf-8', { fatal: true, ignoreBOM: true }).decode(bytes);
  const value = JSON.parse(source);
  const skeleton = (/** @type {string} */ json) => json.replace(/"(?:[^"\\]|\\.)*"/g, '');
  const [given, kept] = [source, JSON.stringify(value)].map(skeleton);
  check(given.split(':').length === kept.split(':').length, 'a key is repeated');
  check(!/null|\d[.eE]/.test(given), 'there is a null, a fraction or an exponent');
  return value;
}

/** @typedef {{name: string, id: Buffer, key: import('node:crypto').KeyObject}} Key */

/** @param {string} line @param {number} type 1 signs notes, and 4 cosigns @returns {Key} */
function parseKey(line, type = 1) {
  const [, name, hex, encoded] = /^([^+\s]+)\+([0-9a-f]{8})\+(\S+)$/.exec(line) ?? [];
  check(name, 'not a public key');
  const tagged = base64(encoded, 33);
  const id = sha256(Buffer.from(`${name}\n`), tagged).subarray(0, 4);
  check(tagged[0] === type && id.toString('hex') === hex, 'the public key is damaged');
  const jwk = { kty: 'OKP', crv: 'Ed25519', x: tagged.subarray(1).toString('base64url') };
  return { name, id, key: createPublicKey({ key: jwk, format: 'jwk' }) };
}

/** @typedef {{body: string, signatures: {name: string, signed: Buffer}[]}} Note */

/** @param {string} note @param {string} what @returns {Note} */
function parseNote(note, what) {
  check(typeof note === 'string', `${what} is missing`);
  const [, body, rest] = /^((?:[^\n]+\n)+)\n((?:[^\n]+\n){1,100})$/.exec(note) ?? [];
  check(body && !/[^\n\x20-\uffff]/.test(note), `${what} is not a note`);
  const signatures = rest.split('\n').slice(0, -1).map((line) => {
    const [, name, encoded] = /^— ([^+\s]+) (\S+)$/.exec(line) ?? [];
    check(name, `${what} has a bad signature line`);
    return { name, signed: base64(encoded, Buffer.from(encoded, 'base64').length) };
  });
  return { body, signatures };
}

/**
 * Whether the key has signed, and no line of its is false.
 * @param {Note} note @param {Key} key @param {(rest: Buffer) => boolean} holds given what follows the id
 */
function hasSigned(note, key, holds) {
  const own = note.signatures.filter((s) => s.name === key.name && key.id.equals(s.signed.subarray(0, 4)));
  return own.length > 0 && own.every((s) => holds(s.signed.subarray(4)));
}

/** @param {Note} note @param {Key} signer @param {string} what */
function checkSigned(note, signer, what) {
  const holds = (/** @type {Buffer} */ rest) =>
    rest.length === 64 && verifySignature(null, Buffer.from(note.body), signer.key, rest);
  check(hasSigned(note, signer, holds), `${what} is not signed by the right key`);
}

/** C2SP tlog-cosignature. @param {Note} note @param {Key} witness */
function checkCosigned(note, witness) {
  const holds = (/** @type {Buffer} */ rest) => {
    const time = rest.length === 72 ? rest.readBigInt64BE() : 0n;
    const message = Buffer.from(`cosignature/v1\ntime ${time}\n${note.body}`);
    return time > 0n && verifySignature(null, message, witness.key, rest.subarray(8));
  };
  check(hasSigned(note, witness, holds), `the checkpoint is not cosigned by the witness ${witness.name}`);
}

/** @typedef {{cluster: Key, withdrawn: string[], witnesses: Key[]}} Trust */
/** @typedef {{size: bigint, root: Buffer, signers: string}} Log */

/** @param {string} file @returns {Trust} */
function parseKeyFile(file) {
  const [first, ...rest] = file.trim().split(/\s*\n\s*/);
  const after = (/** @type {string} */ word) =>
    rest.filter((line) => line.startsWith(word)).map((line) => line.slice(word.length));
  const withdrawn = after('withdrawn ');
  const witnesses = after('witness ').map((line) => parseKey(line, 4));
  check(withdrawn.length + witnesses.length === rest.length, 'not a key file');
  for (const line of withdrawn) parseKey(line);
  return { cluster: parseKey(first), withdrawn, witnesses };
}

/** @param {string} joined @param {Trust} trust @returns {{key: Key, holder: string, quorum: number}[]} */
function openEndorsements(joined, trust) {
  check(typeof joined === 'string', 'the endorsement is missing');
  const notes = joined.match(/(?:[^\n]+\n)+\n[^\n]+\n/gy) ?? [];
  check(notes.length > 0 && notes.length < 100 && notes.join('') === joined, 'bad endorsement');
  return notes.map((each) => {
    const note = parseNote(each, 'the endorsement');
    checkSigned(note, trust.cluster, 'the endorsement');
    const [, line, node, quorum = '1'] =
      /^fenceline signing key v1\n(\S+)\n$/.exec(note.body) ??
      /^fenceline signing key v2\n(\S+)\nnode ([!-~]+)\nquorum ([1-9]\d?)\n$/.exec(note.body) ?? [];
    check(line, 'bad endorsement');
    check(!trust.withdrawn.includes(line), 'the signing key has been withdrawn');
    const key = parseKey(line);
    return { key, holder: node ?? `key ${key.id.toString('hex')}`, quorum: Number(quorum) };
  });
}

/** @param {any} proof @param {Trust} trust @returns {Log} */
function openLog(proof, trust) {
  const endorsed = openEndorsements(proof.endorsement, trust);
  const note = parseNote(proof.checkpoint, 'the checkpoint');
  for (const { key } of endorsed) checkSigned(note, key, 'the checkpoint');
  const holders = endorsed.map((each) => each.holder);
  const quorum = Math.min(...endorsed.map((each) => each.quorum));
  check(new Set(holders).size === holders.length, 'a node is counted twice as a signer');
  check(holders.length >= quorum, `a proof needs ${quorum} log nodes`);
  check(note.signatures.filter((s) => s.signed.length !== 76).length === holders.length, 'a signature was added');
  for (const witness of trust.witnesses) checkCosigned(note, witness);
  const lines = note.body.split('\n').slice(0, -1);
  check(lines.length === 3 && /^[1-9]\d*$/.test(lines[1]), 'bad checkpoint');
  const needed = quorum === 1 ? 'one key would be enough to forge it' : `${quorum} needed`;
  const witnessed = trust.witnesses.map((witness) => `, and witnessed by ${witness.name}`).join('');
  const signers = `${holders.join(', ')} (${needed})${witnessed}`;
  return { size: BigInt(lines[1]), root: base64(lines[2], 32), signers };
}

/**
 * RFC 9162, section 2.1.3.2.
 * @param {Log} log @param {any} inclusion @param {number} version @param {string} kind
 * @param {Buffer[]} fields @param {string} what
 */
function checkLeaf(log, inclusion, version, kind, fields, what) {
  only(inclusion, 'index path');
  const reason = `${what} is not in the signed log`;
  let index = u64(inclusion.index).readBigUInt64BE();
  let last = log.size - 1n;
  let hash = sha256(u8(0), u8(version), Buffer.from(kind), Buffer.concat(fields));
  check(index <= last, reason);
  for (const sibling of inclusion.path.map((/** @type {string} */ step) => base64(step, 32))) {
    check(last > 0n, reason);
    if (index & 1n || index === last) {
      hash = sha256(u8(1), sibling, hash);
      while (index > 0n && !(index & 1n)) [index, last] = [index >> 1n, last >> 1n];
    } else {
      hash = sha256(u8(1), hash, sibling);
    }
    [index, last] = [index >> 1n, last >> 1n];
  }
  check(last === 0n && hash.equals(log.root), reason);
}

/** @param {any} r */
function revokeFields(r) {
  const { patient = '', app = '', scope = '' } = r.target;
  const parts = Object.entries({ patient, app, scope });
  same(r.target, Object.fromEntries(parts.filter(([, part]) => part !== '')), 'target');
  check(typeof r.known === 'boolean', 'bad boolean');
  return [
    base64(r.proof.salt, 16), text(r.cluster), u64(r.id), text(patient), text(app), text(scope),
    u32(r.epoch), u8(Number(r.known)), text(r.requester), moment(r.requested), moment(r.accepted),
    u32(r.bound_millis), u64(r.registry_version), ...('ended' in r ? [u32(r.ended)] : []),
  ];
}

/** @param {any[]} components */
function registryDigest(components) {
  const buckets = Array.from({ length: 256 }, () => createHash('sha256'));
  components.forEach((c, i) => {
    const names = [c.name, c.kind, c.owner, c.host].map(text);
    const bytes = Buffer.concat([u32(c.number), ...names, u32(c.table), text(c.enforcement)]);
    check(i === 0 || components[i - 1].number < c.number, 'the components are out of order');
    buckets[c.number % 256].update(bytes);
  });
  return sha256(...buckets.map((bucket) => bucket.digest()));
}

/**
 * What seals and roll calls have in common.
 * @param {{first: number, last: number, at: any}} range @param {any[]} fences @param {number[]} tables
 */
function statementFields(range, fences, tables) {
  const each = fences.flatMap((fence) => {
    only(fence, 'component after cause');
    return [u32(fence.component), u64(fence.after), u8(CAUSES.indexOf(fence.cause) + 1)];
  });
  return [
    u64(range.first), u64(range.last), moment(range.at), u32(fences.length), ...each,
    u32(tables.length), ...tables.map(u32),
  ];
}

/** @param {any} seal @returns {[number, Buffer[]]} its leaf's version and fields */
function sealLeaf(seal) {
  const set = SEAL_FLAGS.filter((flag) => seal[flag] === true);
  only(seal, ['first last at fenced expired_tables', ...set].join(' '));
  const fields = statementFields(seal, seal.fenced, seal.expired_tables);
  const flags = set.reduce((sum, flag) => sum + 2 ** SEAL_FLAGS.indexOf(flag), 0);
  return flags === 0 ? [1, fields] : [2, [...fields, u8(flags)]];
}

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

/** @param {Buffer} bytes @param {any} r a verified receipt @param {Trust} trust @returns {string} */
function verifyRollCall(bytes, r, trust) {
  const call = parseStrictly(bytes);
  const { statement, proof } = call;
  only(statement, 'first last at silent silent_tables');
  only(proof, 'leaf checkpoint endorsement');
  const fields = statementFields(statement, statement.silent, statement.silent_tables);
  checkLeaf(openLog(proof, trust), proof.leaf, 1, 'C', fields, 'the roll call');
  check(statement.first <= r.id && r.id <= statement.last, 'the roll call is for other revokes');
  const found = exceptions(r, statement.silent, statement.silent_tables);
  const counts = { total: r.counts.total, confirmed: r.counts.total - found.count, silent: found.count };
  const lists = { silent: found.named, silent_hosts: found.hosts };
  same(call, { format: 1, cluster: r.cluster, id: r.id, counts, ...lists, statement, proof }, 'the roll call');
  return `; ${counts.confirmed} confirmed; ${counts.silent} silent`;
}

/** @param {string} file */
const rollCallOf = (file) => `${file.replace(/\.json$/, '')}.roll-call`;

/** @param {string} file @param {Trust} trust @returns {string} what was proven */
function verifyReceipt(file, trust) {
  const r = parseStrictly(readFileSync(file));
  check([1, 2].includes(r.format), `this is receipt format ${r.format}, and only formats 1 to 2 are known`);
  const revokeVersion = 'ended' in r ? 2 : 1;
  check(r.state === 'complete' && r.proof, 'only the full form of a complete receipt has a proof');
  only(r, 'format cluster id state target epoch known requester requested accepted bound_millis ' +
    'last_stale completed registry_version counts fenced expired_hosts components proof' +
    ('ended' in r ? ' ended' : '') + (r.restored ? ' restored' : ''));
  const { proof } = r;
  only(proof, 'salt seal revoke_leaf registry_leaf seal_leaf checkpoint endorsement');
  const log = openLog(proof, trust);
  const registry = [u64(r.registry_version), registryDigest(r.components)];
  checkLeaf(log, proof.revoke_leaf, revokeVersion, 'R', revokeFields(r), 'the revoke');
  checkLeaf(log, proof.registry_leaf, 1, 'V', registry, 'the list of components');
  const [sealVersion, sealFields] = sealLeaf(proof.seal);
  checkLeaf(log, proof.seal_leaf, sealVersion, 'S', sealFields, 'the seal');
  check(r.format === Math.max(revokeVersion, sealVersion), 'format was changed');
  check(proof.seal.first <= r.id && r.id <= proof.seal.last, 'the seal is for other revokes');
  checkOutcomes(r, proof.seal);
  same(r.completed, proof.seal.at, 'completed');
  check(r.restored === proof.seal.restored, 'restored was changed');
  const sealed = micros(r.completed.latest);
  const deadline = micros(r.accepted.latest) + BigInt(r.bound_millis) * 1000n;
  check(micros(r.last_stale) === (sealed < deadline ? sealed : deadline), 'last_stale was changed');
  const ended = 'ended' in r ? `; live grants ended: ${r.ended}` : '';
  const restored = r.restored ? '; closed after a restore' : '';
  const beside = rollCallOf(file);
  const called = existsSync(beside) ? verifyRollCall(readFileSync(beside), r, trust) : '';
  return `receipt ${r.id}: all ${r.counts.total} components stopped by ${r.last_stale}${called}${ended}${restored}; signed by ${log.signers}`;
}

/** A reason may quote the file, so only plain characters are printed. @param {any} error */
const reasonOf = (error) => String(error.message).replace(/[^\x20-\x7e]/g, '?');

/** @param {string[]} args @returns {number} the exit status */
function main([keyFile, ...receipts]) {
  let trust;
  try {
    check(receipts.length > 0, 'usage: node verify.mjs KEY_FILE RECEIPT...');
    trust = parseKeyFile(readFileSync(keyFile, 'utf8'));
  } catch (error) {
    console.error(reasonOf(error));
    return 2;
  }
  let status = 0;
  const rollCalls = new Set(receipts.map(rollCallOf));
  for (const file of receipts.filter((name) => !rollCalls.has(name))) {
    try {
      console.log(`VERIFIED ${file}: ${verifyReceipt(file, trust)}`);
    } catch (error) {
      console.log(`REFUSED ${file}: ${reasonOf(error)}`);
      status = 1;
    }
  }
  return status;
}

process.exitCode = main(process.argv.slice(2));
