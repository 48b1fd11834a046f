// Keys, signed notes, and who must have signed a checkpoint.
import { createPublicKey, verify as verifySignature } from 'node:crypto';
import { base64, check, sha256 } from './encodings.mjs';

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

/**
 * `signers` gives each listed key's node and quorum, or '' if they are not known. Without it, every endorsed key counts.
 * @typedef {{cluster: Key, signers?: Map<string, string>, withdrawn: string[], witnesses: Key[]}} Trust
 */
/** @typedef {{size: bigint, root: Buffer, signers: string}} Log */

/** @param {string[]} lines what follows `signer ` @returns {Map<string, string>} */
function parseSigners(lines) {
  const signers = new Map();
  for (const line of lines) {
    const [, key, terms = ''] = /^(\S+)(?: (node [!-~]+ quorum [1-9]\d?))?$/.exec(line) ?? [];
    check(key, 'not a key file: expected "signer KEY node N quorum Q"');
    parseKey(key);
    const known = signers.get(key);
    check(!known || !terms || known === terms, `the signing key ${key} is listed with two nodes or quorums`);
    signers.set(key, known || terms);
  }
  return signers;
}

/** Also reads several files of one cluster that were joined. @param {string} file @returns {Trust} */
export function parseKeyFile(file) {
  check(!file.includes('\0'), 'not a key file: if it is in UTF-16, save it as UTF-8');
  const lines = file.split(/[\r\n]/).map((line) => line.trim()).filter((line) => line);
  const cluster = parseKey(lines[0] ?? '');
  const rest = lines.filter((line) => line !== lines[0]);
  const after = (/** @type {string} */ word) =>
    rest.filter((line) => line.startsWith(word)).map((line) => line.slice(word.length));
  const [formats, listed, withdrawn, witnesses] = ['format ', 'signer ', 'withdrawn ', 'witness '].map(after);
  check(formats.every((format) => format === '2'), 'the key file is of a later format: use a newer verifier');
  const known = formats.length + listed.length + withdrawn.length + witnesses.length;
  check(known === rest.length, "not a key file: it has an unknown line, or another cluster's key");
  for (const line of withdrawn) parseKey(line);
  const signers = formats.length + listed.length > 0 ? parseSigners(listed) : undefined;
  return { cluster, signers, withdrawn, witnesses: [...new Set(witnesses)].map((line) => parseKey(line, 4)) };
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
    if (trust.signers) {
      const terms = trust.signers.get(line);
      const id = key.id.toString('hex');
      check(terms !== undefined, `the key file does not list the signing key ${id}: it is forged, or you need the cluster's present receipt.pub`);
      const stated = node ? `node ${node} quorum ${quorum}` : '';
      check(!terms || terms === stated, `the key file lists the signing key ${id} with another node or quorum`);
    }
    return { key, holder: node ?? `key ${key.id.toString('hex')}`, quorum: Number(quorum) };
  });
}

/** @param {Trust} trust */
export function witnessedBy(trust) {
  return trust.witnesses.map((witness) => `, and witnessed by ${witness.name}`).join('');
}

/** @param {any} proof @param {Trust} trust @param {boolean} exact false lets unknown signatures pass @returns {Log} */
export function openLog(proof, trust, exact = true) {
  const endorsed = openEndorsements(proof.endorsement, trust);
  const note = parseNote(proof.checkpoint, 'the checkpoint');
  for (const { key } of endorsed) checkSigned(note, key, 'the checkpoint');
  const holders = endorsed.map((each) => each.holder);
  const quorum = Math.min(...endorsed.map((each) => each.quorum));
  check(new Set(holders).size === holders.length, 'a node is counted twice as a signer');
  check(holders.length >= quorum, `a proof needs ${quorum} log nodes`);
  check(!exact || note.signatures.filter((s) => s.signed.length !== 76).length === holders.length, 'a signature was added');
  for (const witness of trust.witnesses) checkCosigned(note, witness);
  const lines = note.body.split('\n').slice(0, -1);
  check(lines.length === 3 && /^[1-9]\d*$/.test(lines[1]), 'bad checkpoint');
  const needed = quorum === 1 ? 'one key would be enough to forge it' : `${quorum} needed`;
  const unlisted = trust.signers ? '' : ", on the word of the cluster's key alone, since the key file lists no signers";
  const signers = `${holders.join(', ')} (${needed})${unlisted}${witnessedBy(trust)}`;
  return { size: BigInt(lines[1]), root: base64(lines[2], 32), signers };
}

/**
 * Checks that a note names a checkpoint, and is signed by just the nodes that signed that.
 * @param {any} proof @param {string} signed @param {string} title its first line @param {string} what @param {Trust} trust
 * @returns {string} the lines after the checkpoint's
 */
export function openBeside(proof, signed, title, what, trust) {
  const endorsed = openEndorsements(proof.endorsement, trust);
  const note = parseNote(signed, what);
  for (const { key } of endorsed) checkSigned(note, key, what);
  check(note.signatures.length === endorsed.length, `a signature was added to ${what}`);
  const start = `${title}\n${parseNote(proof.checkpoint, 'the checkpoint').body}`;
  check(note.body.startsWith(start), `${what} is of another checkpoint`);
  return note.body.slice(start.length);
}

/** @param {any} header a bundle's @param {Trust} trust @returns {string} the time of its tally */
export function openTally(header, trust) {
  const rest = openBeside(header, header.tally, 'fenceline tally v1', 'the tally', trust);
  const manifest = `${header.manifest_leaf.index}\n`;
  check(rest.startsWith(manifest), 'the tally is of another checkpoint or manifest');
  const until = rest.slice(manifest.length);
  check(/^(0|[1-9]\d{0,17})\n$/.test(until), 'bad tally');
  return new Date(Number(BigInt(until) / 1000n)).toJSON();
}
