// Verifies a bundle, as docs/receipt-format.md describes.
import { createHash } from 'node:crypto';
import { gunzipSync } from 'node:zlib';
import { base64, check, micros, moment, only, optionalTime, parseStrictly, plain, same, sha256, text, time, u64 } from './encodings.mjs';
import { verifyErasure } from './erasure.mjs';
import { weakGuards } from './guards.mjs';
import { hasLiftedWork, afterRecovery, declarationsHash, memberBytes, registryLeaf, revokeLeaf, revokes, sealLeaf, statementFields } from './leaves.mjs';
import { checkConsistency, checkGrowthAlone, checkLeaf, checkLeaves, leafHash } from './merkle.mjs';
import { summarize } from './summary.mjs';
import { openLog, openTally, witnessedBy } from './trust.mjs';

const MAX_BYTES = 48 << 20;
const MAX_UNPACKED_BYTES = 256 << 20;
const MAX_REVOKES = 200_000;
const MAX_EXCEPTIONS = 100_000_000;
const IDS_SKIPPED_BY_RESTORE = 1e12;

/** Sorts the lines by kind, and gives each seal and roll call its lists. @param {Buffer} file */
function read(file) {
  check(file.length <= MAX_BYTES, 'a bundle has at most 48 MiB');
  const { buffer: bytes, engine } = /** @type {any} */ (gunzipSync(file, { maxOutputLength: MAX_UNPACKED_BYTES, info: true }));
  // The library passes over zeroes after the stream, and goes on into a second stream.
  const whole = engine.bytesWritten === file.length && file.readUInt32LE(file.length - 4) === bytes.length;
  check(whole, 'something was added after its end');
  /** @type {Record<string, any[]>} in the order that they must have */
  const parts = { bundle: [], summary: [], registry: [], seal: [], roll_call: [], request: [], hashes: [] };
  const order = Object.keys(parts);
  let lists = { components: [], tables: [] };
  let [place, listsAreNew] = [0, false];
  for (let start = 0; start < bytes.length; ) {
    const end = bytes.indexOf('\n', start);
    check(end >= 0, 'the last line has no end');
    const entries = Object.entries(parseStrictly(bytes.subarray(start, end)));
    check(entries.length === 1, 'a line has one key');
    const [[kind, value]] = entries;
    if (start === 0) check([1, 2, 3, 4, 5, 6].includes(value.format), `this is bundle format ${value.format}, and only formats 1 to 6 are known`);
    start = end + 1;
    const isStatement = kind === 'seal' || kind === 'roll_call';
    check(isStatement || !listsAreNew, 'a seal or a roll call must follow exceptions');
    listsAreNew = kind === 'exceptions';
    if (listsAreNew) {
      only(value, 'components tables');
      lists = value;
    } else {
      check(order.indexOf(kind) >= place, 'a line is of an unknown kind, or out of order');
      place = order.indexOf(kind);
      parts[kind].push(isStatement ? { line: value, ...value, lists } : value);
    }
  }
  check(!listsAreNew && parts.bundle.length === 1 && parts.summary.length === 1, 'a line is missing or repeated');
  return parts;
}

/** @param {any} manifest */
function manifestFields(manifest) {
  only(manifest, 'selection through requester at contents', 'tallied gaps');
  check(!('tallied' in manifest) || manifest.tallied === true, 'bad flag');
  const { selection, gaps = [] } = manifest;
  check(!('gaps' in manifest) || (gaps.length > 0 && manifest.tallied), 'bad gaps');
  for (const gap of gaps) only(gap, 'from until');
  only(selection, '', 'case from until');
  check(selection.case !== '', 'the case is empty');
  return [
    text(selection.case ?? ''), ...optionalTime(selection.from), ...optionalTime(selection.until),
    u64(manifest.through), text(manifest.requester), moment(manifest.at), base64(manifest.contents, 32),
    ...gaps.flatMap((/** @type {any} */ gap) => [time(gap.from), time(gap.until)]),
  ];
}

/** @param {any} selection a verified one @returns {string} */
const selected = ({ case: reference, from, until }) =>
  (reference ? ` of case ${plain(JSON.stringify(reference))}` : '') + (from ? ` from ${from}` : '') + (until ? ` until ${until}` : '');

/** A registry that moves from version to version, and hashes only the buckets that change. */
class Registry {
  /** @type {Map<number, any>} */
  members = new Map();
  /** @type {any[]} */
  declared = [];
  #declaredHash = declarationsHash([]);
  /** @type {Map<number, Buffer>[]} */
  #buckets = Array.from({ length: 256 }, () => new Map());
  #hashes = this.#buckets.map(() => sha256());

  /** @param {any} step @returns {Buffer} its leaf's hash */
  apply(step) {
    only(step, 'leaf version joined left', 'declared');
    const joined = step.joined.map((/** @type {any} */ member) => member.number);
    const rising = (/** @type {number[]} */ list) => list.every((n, i) => i === 0 || list[i - 1] < n);
    const isMember = (/** @type {number} */ number) => this.members.has(number);
    const sound = rising(joined) && rising(step.left) && !joined.some(isMember) && step.left.every(isMember);
    check(sound, 'a registry version lists a change that is none, or is out of order');
    for (const member of step.joined) {
      only(member, 'number name kind owner host table enforcement');
      const bytes = memberBytes(member);
      this.#buckets[member.number % 256].set(member.number, bytes);
      this.members.set(member.number, member);
    }
    for (const number of step.left) {
      this.#buckets[number % 256].delete(number);
      this.members.delete(number);
    }
    for (const index of new Set([...joined, ...step.left].map((number) => number % 256))) {
      const sorted = [...this.#buckets[index]].sort(([a], [b]) => a - b);
      this.#hashes[index] = sha256(Buffer.concat(sorted.map(([, bytes]) => bytes)));
    }
    if ('declared' in step) {
      const hash = declarationsHash(step.declared);
      check(!hash.equals(this.#declaredHash), 'a registry version lists a change that is none');
      [this.declared, this.#declaredHash] = [step.declared, hash];
    }
    const declared = this.declared.length ? this.#declaredHash : undefined;
    return leafHash(...registryLeaf(step.version, sha256(...this.#hashes), declared));
  }
}

/** @param {any} request @param {any} selection @returns {any[]} its revokes, each with its `leaf` and `salt` */
function revokesOf(request, selection) {
  only(request, 'leaf cluster first requester requested accepted bound_millis registry_version revokes', 'case recovery');
  const accepted = micros(request.accepted.latest);
  const { case: reference = request.case, from, until } = selection;
  const inRange = (!from || micros(from) <= accepted) && (!until || accepted < micros(until));
  check(reference === request.case && inRange, 'it holds a revoke of another case or time');
  check(request.revokes.length > 0, 'a request has no revokes');
  [request.leaf, request.first].forEach(u64);
  return request.revokes.map((/** @type {any} */ item, /** @type {number} */ i) => {
    only(item, 'target epoch known salt', 'ended hold');
    check(revokes(item), 'a bundle holds only revokes');
    return { ...request, ...item, id: request.first + i, leaf: request.leaf + i };
  });
}

/** @param {Record<string, any[]>} parts @param {(index: number, hash: Buffer) => void} add */
function addStatements(parts, add) {
  const listed = [...parts.seal, ...parts.roll_call].reduce((n, s) => n + s.lists.components.length + s.lists.tables.length, 0);
  check(listed <= MAX_EXCEPTIONS, 'its seals and roll calls list too many exceptions');
  for (const each of [parts.seal, parts.roll_call]) {
    check(each.every((s, i) => i === 0 || each[i - 1].first < s.first), 'a seal or a roll call is out of order');
  }
  for (const { line, lists } of parts.seal) {
    only(line, 'leaf first last at', 'blocked_at_host restored open_work');
    const { leaf, ...seal } = line;
    add(leaf, leafHash(...sealLeaf({ ...seal, fenced: lists.components, expired_tables: lists.tables })));
  }
  for (const { line, lists } of parts.roll_call) {
    only(line, 'leaf first last at');
    add(line.leaf, leafHash(1, 'C', statementFields(line, lists.components, lists.tables)));
  }
}

/** The witnesses have cosigned a checkpoint that extends the bundle's. @param {any} header @param {import('./trust.mjs').Trust} trust */
function openWitnessedLater(header, trust) {
  only(header.later, 'checkpoint endorsement consistency');
  const own = openLog(header, { ...trust, witnesses: [] });
  const later = openLog(header.later, trust);
  checkConsistency(own, later, header.later.consistency);
  checkGrowthAlone(later, header.later.consistency);
  check(BigInt(header.later.consistency.from) === own.size, 'its proof to the later checkpoint was changed');
  return { ...own, signers: own.signers + witnessedBy(trust) };
}

/**
 * @param {Buffer} file @param {import('./trust.mjs').Trust} trust @param {any} [kept] a checkpoint that its log must extend
 * @param {Buffer} [erasure] the report of erasure beside it
 * @returns {{proven: string, part: import('./parts.mjs').Part}}
 */
export function verifyBundle(file, trust, kept, erasure) {
  const parts = read(file);
  const [header] = parts.bundle;
  only(header, 'format manifest manifest_leaf checkpoint endorsement', 'tally consistency later');
  const untallied = parts.seal.some((seal) => 'open_work' in seal) ? 2 : 1;
  const newest = 'gaps' in header.manifest || parts.seal.some(hasLiftedWork);
  const withHolds = parts.request.some((request) => 'recovery' in request || request.revokes.some((/** @type {any} */ item) => 'hold' in item));
  check(header.format === ('later' in header ? 6 : newest ? 5 : withHolds ? 4 : 'tally' in header ? 3 : untallied), 'its format was changed');
  const { manifest } = header;
  const log = 'later' in header ? openWitnessedLater(header, trust) : openLog(header, trust);
  checkLeaf(log, header.manifest_leaf, [manifest.gaps ? 3 : manifest.tallied ? 2 : 1, 'M', manifestFields(manifest)], 'the manifest');
  check('tally' in header || !manifest.tallied, 'its tally was removed, so a revoke may have been left out');
  const counted = 'tally' in header
    ? `; each signer counted them, and knows of no other such revoke accepted before ${openTally(header, trust)}`
    : '; only the node that exported them counted them, so it COULD HAVE LEFT ONE OUT';

  /** @type {Map<number, Buffer>} */
  const leaves = new Map();
  const add = (/** @type {number} */ index, /** @type {Buffer} */ hash) => {
    check(!leaves.has(index), 'a leaf is given twice');
    leaves.set(index, hash);
  };
  addStatements(parts, add);
  const count = parts.request.reduce((n, request) => n + request.revokes.length, 0);
  check(count >= 1 && count <= MAX_REVOKES, `a bundle holds 1 to ${MAX_REVOKES} revokes`);
  const sum = summarize(parts.seal, parts.roll_call);
  const registry = new Registry();
  let next = 0;
  let last = 0;
  for (const step of parts.registry) {
    add(step.leaf, registry.apply(step));
    const revokes = [];
    for (; parts.request[next]?.registry_version === step.version; next++) {
      revokes.push(...revokesOf(parts.request[next], manifest.selection));
    }
    for (const revoke of revokes) add(revoke.leaf, leafHash(...revokeLeaf(revoke, revoke.salt)));
    last = revokes.at(-1)?.id ?? last;
    sum.add(registry, step.joined.length, revokes);
  }
  check(next === parts.request.length, "a revoke's registry version is missing, or out of order");

  const sorted = [...leaves].sort(([a], [b]) => a - b);
  const contents = sorted.reduce((hash, [index]) => hash.update(u64(index)), createHash('sha256')).digest('base64');
  check(contents === manifest.contents, 'it does not hold what its manifest says: a revoke or another part was dropped or added');
  checkLeaves(log, sorted, parts.hashes.flatMap((line) => line.map((/** @type {string} */ hash) => base64(hash, 32))));
  const summary = sum.finish();
  same(parts.summary[0], summary, 'the summary');
  // The auditor vouches for what they kept, which may be older than their witnesses and their withdrawals.
  if (kept) checkConsistency(openLog(kept, { cluster: trust.cluster, withdrawn: [], witnesses: [] }, false), log, header.consistency);
  if ('consistency' in header) checkGrowthAlone(log, header.consistency);
  // Until the first new revoke, only the log's new origin shows a restore.
  const restored = manifest.through >= IDS_SKIPPED_BY_RESTORE || !header.checkpoint.startsWith(`fenceline/${parts.request.at(-1).cluster}\n`);
  const unchecked = header.consistency ? '; its proof from an earlier checkpoint was not checked, as none was given' : '';
  const uncounted = summary.uncounted ? `, apart from those of ${summary.uncounted} revokes that did not count them` : '';
  const part = { ...manifest.selection, last, origin: header.checkpoint.split('\n')[0] };
  const isPart = part.case && (part.from || part.until);
  const proven = `${summary.revokes} revokes ended ${summary.ended} live grants${uncounted}; the guarded work of all ${summary.components} components ` +
    `stopped by ${summary.last_stale}; ${summary.not_heard_from.length} not heard from` +
    (summary.without_roll_call ? `; ${summary.without_roll_call} revokes have no roll call` : '') +
    (summary.absent.length ? `; declarations not met: ${summary.absent.length}` : '') +
    (manifest.gaps ?? []).map((/** @type {any} */ gap) => `; a RECOVERY or a restore has lost any revoke from ${gap.from} to ${gap.until}`).join('') +
    (restored && !manifest.gaps ? '; the cluster has been restored, and any revoke between the backup and the restore is missing' : '') +
    afterRecovery(parts.request.at(-1).recovery) +
    weakGuards(parts.registry.flatMap((step) => step.joined)) + `; it has only the revokes${selected(manifest.selection)}${counted}` +
    (isPart ? '; it may be ONLY PART of the case' : '') +
    (kept ? '; it extends the kept checkpoint' : unchecked) + `; signed by ${log.signers}` +
    (erasure ? `; ${verifyErasure(erasure, trust, [part], true)}` : '');
  return { proven, part };
}
