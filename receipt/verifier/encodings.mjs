// Strict JSON, and the encodings of a leaf's fields.
import { createHash } from 'node:crypto';

/** @param {unknown} holds @param {string} reason */
export function check(holds, reason) {
  if (!holds) throw new Error(reason);
}

/** @param {...Buffer} parts */
export const sha256 = (...parts) => createHash('sha256').update(Buffer.concat(parts)).digest();

/** @param {string} encoded @param {number} length */
export function base64(encoded, length) {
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
export const [u8, u32, u64] = [1, 4, 8].map(unsigned);

/** @param {string} value */
export function text(value) {
  check(typeof value === 'string' && Buffer.from(value).toString() === value, 'bad string');
  return Buffer.concat([u32(Buffer.byteLength(value)), Buffer.from(value)]);
}

/** @param {string} time @returns {bigint} microseconds since 1970 */
export function micros(time) {
  check(typeof time === 'string' && /^.{20}\d{6}Z$/.test(time), 'bad time');
  const millis = `${time.slice(0, 23)}Z`;
  check(new Date(millis).toJSON() === millis, 'bad time');
  return BigInt(Date.parse(millis)) * 1000n + BigInt(time.slice(23, 26));
}

/** @param {string} value */
export function time(value) {
  const bytes = Buffer.alloc(8);
  bytes.writeBigInt64BE(micros(value));
  return bytes;
}

/** @param {string | undefined} value */
export const optionalTime = (value) => (value === undefined ? [u8(0)] : [u8(1), time(value)]);

/** @param {{earliest: string, latest: string}} value */
export function moment(value) {
  only(value, 'earliest latest');
  return Buffer.concat([time(value.earliest), time(value.latest)]);
}

/** @param {object} value @param {string} keys @param {string} [optional] keys that it may have too */
export function only(value, keys, optional = '') {
  const found = Object.keys(value).filter((key) => key === '' || !optional.split(' ').includes(key));
  const wanted = keys.split(' ').filter(Boolean);
  check(found.length === wanted.length && wanted.every((key) => found.includes(key)), `expected exactly the keys ${keys}`);
}

/** @param {any} given @param {any} derived @param {string} place */
export function same(given, derived, place) {
  const sorted = (/** @type {string} */ _, /** @type {any} */ v) =>
    v?.constructor === Object ? Object.fromEntries(Object.entries(v).sort()) : v;
  check(JSON.stringify(given, sorted) === JSON.stringify(derived, sorted), `${place} was changed`);
}

/** JSON.parse hides repeated keys and fractions, so the tokens are looked at too. @param {Buffer} bytes */
export function parseStrictly(bytes) {
  const source = new TextDecoder('utf-8', { fatal: true, ignoreBOM: true }).decode(bytes);
  const value = JSON.parse(source);
  const skeleton = (/** @type {string} */ json) => json.replace(/"(?:[^"\\]|\\.)*"/g, '');
  const [given, kept] = [source, JSON.stringify(value)].map(skeleton);
  check(given.split(':').length === kept.split(':').length, 'a key is repeated');
  check(!/null|\d[.eE]/.test(given), 'there is a null, a fraction or an exponent');
  return value;
}

/** Anyone's text, with only plain characters left to print. @param {string} value */
export const plain = (value) => value.replace(/[^\x20-\x7e]/g, '?');
