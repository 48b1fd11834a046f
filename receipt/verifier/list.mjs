// Verifies a list of the affected against the proof beside it, as docs/receipt-format.md describes.
import { closeSync, existsSync, openSync, readFileSync, readSync } from 'node:fs';
import { check, only, parseStrictly, plain, sha256, text, u64, u8 } from './encodings.mjs';
import { openBeside, openLog } from './trust.mjs';

const HEADER = 'receipt,patient,app,scope,status';
const CELL = '("(?:[^"]|"")*"|[^",]*)';
const ROW = new RegExp(`^${Array(5).fill(CELL).join(',')}$`);
const NUMBER = '(0|[1-9]\\d{0,17})';
const STATEMENT = new RegExp(`^(?:(revoke|hold) ${NUMBER}|case ${NUMBER} (\\S+))\nreceipts ${NUMBER} counted ${NUMBER} uncounted ${NUMBER}\n` +
  `rows ${NUMBER} perhaps ${NUMBER} (\\S+)\n((?:gap \\d{1,18} \\d{1,18}\n)*)([^\n]+)\n$`);
const LONGEST_ROW = 1 << 16;

/** @param {string} list */
export const proofOf = (list) => `${list}.proof`;

/** @param {string} micros since 1970 */
const timeOf = (micros) => new Date(Number(BigInt(micros) / 1000n)).toISOString().replace('Z', `${micros.padStart(3, '0').slice(-3)}Z`);

/** A list may be larger than memory. No name has a line break. @param {string} file */
function* lines(file) {
  const decoder = new TextDecoder('utf-8', { fatal: true });
  const block = Buffer.alloc(LONGEST_ROW);
  const descriptor = openSync(file, 'r');
  try {
    let rest = '';
    for (let count = readSync(descriptor, block); count > 0; count = readSync(descriptor, block)) {
      const found = (rest + decoder.decode(block.subarray(0, count), { stream: true })).split(/\r?\n/);
      rest = found.pop() ?? '';
      check(rest.length <= LONGEST_ROW, 'a row is too long');
      yield* found;
    }
    yield rest + decoder.decode();
  } finally {
    closeSync(descriptor);
  }
}

/** Whether a file is meant to be a list. @param {string} file */
export function isList(file) {
  const start = Buffer.alloc(HEADER.length);
  const descriptor = openSync(file, 'r');
  readSync(descriptor, start);
  closeSync(descriptor);
  return /^\ufeff?"?receipt"?[,;\t]/.test(start.toString());
}

/** @param {string} line @returns {string[]} no cells unless it has five */
const cellsOf = (line) => (ROW.exec(line) ?? []).slice(1).map((cell) => (cell[0] === '"' ? cell.slice(1, -1).replaceAll('""', '"') : cell));

/** @param {string} file @param {string} status that of a row which is certain */
function hashRows(file, status) {
  let [certain, perhaps, digest, number] = [0, 0, Buffer.alloc(32), 0];
  for (const line of lines(file)) {
    if (line === '') continue;
    const cells = cellsOf(line);
    if (++number === 1) {
      check(cells.join() === HEADER, `its first line is not '${HEADER}'; was it saved from a spreadsheet?`);
      continue;
    }
    const doubted = cells[4] === 'perhaps';
    check(/^\d+$/.test(cells[0]) && (doubted || cells[4] === status), `row ${number} is not a receipt's id, three names and '${status}'`);
    const names = cells.slice(1, 4).map((name) => text(name.replace(/^'/, '')));
    digest = sha256(digest, u64(Number(cells[0])), u8(Number(doubted)), ...names);
    if (doubted) perhaps++;
    else certain++;
  }
  return { certain, perhaps, digest: digest.toString('base64') };
}

/** @param {string} file @param {import('./trust.mjs').Trust} trust @returns {string} what was proven */
export function verifyList(file, trust) {
  check(existsSync(proofOf(file)), `${proofOf(file)} is missing; the preview of an app has no proof`);
  const proof = parseStrictly(readFileSync(proofOf(file)));
  only(proof, 'checkpoint note');
  only(proof.checkpoint, 'checkpoint endorsement');
  const log = openLog(proof.checkpoint, trust);
  const [, kind, id, through, name, receipts, counted, uncounted, certain, perhaps, digest, gaps, next] =
    STATEMENT.exec(openBeside(proof.checkpoint, proof.note, 'fenceline affected v1', 'the list', trust)) ?? [];
  check(next, 'bad statement of a list');
  check(next === 'end', 'the proof is of only a part of a list');
  const rows = hashRows(file, kind === 'hold' ? 'held' : 'ended');
  const [stated, given] = [Number(certain) + Number(perhaps), rows.certain + rows.perhaps];
  check(stated === given, `the signed list has ${stated} rows, and this one ${given}`);
  check(rows.digest === digest && rows.certain === Number(certain), 'a row was changed, or the rows are in another order');
  const subject = kind ? `${kind} ${id}` : `the ${receipts} revokes of case ${plain(Buffer.from(name, 'base64').toString())} up to receipt ${through}`;
  const lost = [...gaps.matchAll(/gap (\d+) (\d+)/g)].map(([, from, until]) =>
    `; a RECOVERY or a restore has lost any revoke ${Number(from) ? `from ${timeOf(from)} to ${timeOf(until)}` : 'of an unknown time'}`);
  const exact = uncounted === '0' && certain === counted && !gaps ? 'which is their signed count' : 'and the list is NOT EXACT';
  return `${subject} ${kind === 'hold' ? 'stopped' : 'ended'} these ${certain} grants, ${exact}` +
    (rows.perhaps ? `; ${perhaps} more rows say perhaps` : '') + lost.join('') + `; signed by ${log.signers}`;
}
