// Proofs in the Merkle tree of RFC 9162.
import { base64, check, only, sha256, u64, u8 } from './encodings.mjs';

/** @import {Log} from './trust.mjs' */
/** @typedef {[number, string, Buffer[]]} Leaf its version, its kind and its fields */

/** @param {number} version @param {string} kind @param {Buffer[]} fields */
export const leafHash = (version, kind, fields) => sha256(u8(0), u8(version), Buffer.from(kind), Buffer.concat(fields));

/**
 * RFC 9162, section 2.1.3.2.
 * @param {Log} log @param {any} inclusion @param {Leaf} leaf @param {string} what
 */
export function checkLeaf(log, inclusion, leaf, what) {
  only(inclusion, 'index path');
  const reason = `${what} is not in the signed log`;
  let index = u64(inclusion.index).readBigUInt64BE();
  let last = log.size - 1n;
  let hash = leafHash(...leaf);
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

/** A bundle's multi-proof. @param {Log} log @param {[number, Buffer][]} leaves in rising order @param {Buffer[]} others */
export function checkLeaves(log, leaves, others) {
  const reason = 'its revokes and outcomes are not all in the signed log';
  let [leaf, other] = [0, 0];
  /** @param {number} from @param {number} to @returns {Buffer} */
  function root(from, to) {
    if (leaf === leaves.length || leaves[leaf][0] >= to) {
      check(other < others.length, reason);
      return others[other++];
    }
    if (to - from === 1) return leaves[leaf++][1];
    let half = 1;
    while (2 * half < to - from) half *= 2;
    return sha256(u8(1), root(from, from + half), root(from + half, to));
  }
  check(root(0, Number(log.size)).equals(log.root) && leaf === leaves.length && other === others.length, reason);
}

/** RFC 9162, section 2.1.4.2. @param {Log} older @param {Log} newer @param {any} proof */
export function checkConsistency(older, newer, proof) {
  const reason = 'its history does not extend the kept checkpoint';
  if (older.size >= newer.size) return check(older.size === newer.size && older.root.equals(newer.root), reason);
  check(proof && BigInt(proof.from) === older.size && BigInt(proof.to) === newer.size, 'it has no proof from the kept checkpoint');
  checkPath(older, newer, proof, reason);
}

/** Checks as much of a consistency proof as can be checked without the older root. @param {Log} newer @param {any} proof */
export function checkGrowthAlone(newer, proof) {
  const reason = 'its proof from an earlier checkpoint was changed';
  only(proof, 'from to path');
  [proof.from, proof.to].forEach(u64);
  const size = BigInt(proof.from);
  check(BigInt(proof.to) === newer.size && size >= 1n && size <= newer.size, reason);
  if (size === newer.size) check(proof.path.length === 0, reason);
  else checkPath({ size }, newer, proof, reason);
}

/** @param {{size: bigint, root?: Buffer}} older @param {Log} newer @param {any} proof @param {string} reason */
function checkPath(older, newer, proof, reason) {
  const path = proof.path.map((/** @type {string} */ step) => base64(step, 32));
  const fromRoot = (older.size & (older.size - 1n)) === 0n;
  if (fromRoot) path.unshift(older.root ?? sha256());
  let [index, last] = [older.size - 1n, newer.size - 1n];
  while (index & 1n) [index, last] = [index >> 1n, last >> 1n];
  let [first, second] = [path[0], path[0]];
  for (const sibling of path.slice(1)) {
    check(last > 0n, reason);
    if (index & 1n || index === last) {
      [first, second] = [sha256(u8(1), sibling, first), sha256(u8(1), sibling, second)];
      while (index > 0n && !(index & 1n)) [index, last] = [index >> 1n, last >> 1n];
    } else {
      second = sha256(u8(1), second, sibling);
    }
    [index, last] = [index >> 1n, last >> 1n];
  }
  check(last === 0n && first, reason);
  if (older.root) check(first.equals(older.root), reason);
  if (older.root || !fromRoot) check(second.equals(newer.root), reason);
}
