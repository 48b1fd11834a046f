// Verifies a report of erasure, as docs/receipt-format.md describes.
import { check, micros, only, optionalTime, parseStrictly, plain, text, time, u32, u64, u8 } from './encodings.mjs';
import { checkLeaf } from './merkle.mjs';
import { openLog } from './trust.mjs';

/** A case's report is kept beside its bundle. @param {string} bundle */
export const erasureOf = (bundle) => `${bundle}.erasure.json`;

/** @param {any} store */
function storeFields(store) {
  only(store, 'name owner erase_within_seconds retired state', 'due statement');
  check(typeof store.retired === 'boolean', 'bad boolean');
  const fields = [text(store.name), text(store.owner), u32(store.erase_within_seconds), u8(Number(store.retired)), ...optionalTime(store.due)];
  if (!('statement' in store)) return [...fields, u8(0)];
  const said = store.statement;
  only(said, 'through kept exceptions at');
  return [...fields, u8(1), time(said.at), u64(said.through), u64(said.kept), text(said.exceptions)];
}

/** @param {any} store @param {any} report */
function stateOf({ statement, retired, due }, report) {
  if (statement && statement.through >= report.through) return statement.kept === 0 && statement.exceptions === '' ? 'erased' : 'exceptions';
  if (retired) return 'retired';
  return due && micros(report.at) > micros(due) ? 'overdue' : 'pending';
}

/**
 * @param {Buffer} bytes @param {import('./trust.mjs').Trust} trust @param {{case?: string, last: number}} [bundle] the case and the last revoke of the bundle that it is beside
 * @returns {string} what was proven
 */
export function verifyErasure(bytes, trust, bundle) {
  const report = parseStrictly(bytes);
  check(report.format === 1, `this is erasure report format ${report.format}, and only format 1 is known`);
  check(report.proof, "it has no proof: save one with 'fenceline erasure show --out'");
  only(report, 'format cluster through at stores proof', 'case');
  only(report.proof, 'leaf checkpoint endorsement');
  check(report.case !== '', 'its case is empty');
  const log = openLog(report.proof, trust);
  const head = [text(report.cluster), text(report.case ?? ''), u64(report.through), time(report.at), u32(report.stores.length)];
  checkLeaf(log, report.proof.leaf, [1, 'E', [...head, ...report.stores.flatMap(storeFields)]], 'the report');
  check(!bundle || bundle.case === report.case, 'the report of erasure beside it is of another case');
  check(!bundle || bundle.last <= report.through, `the report of erasure beside it stops at receipt ${report.through}, and it goes on to ${bundle?.last}`);
  const others = [];
  for (const store of report.stores) {
    check(store.state === stateOf(store, report), 'the state of a store was changed');
    if (store.state !== 'erased') others.push(`; ${plain(store.name)}: ${store.state.toUpperCase()}`);
  }
  const subject = 'case' in report ? `case ${plain(report.case)}` : 'the revokes';
  return `at ${report.at}, ${report.stores.length - others.length} of ${report.stores.length} stores had erased ${subject} through receipt ` +
    `${report.through}${others.join('')}; each erasure is its owner's statement, which was recorded and not checked; signed by ${log.signers}`;
}
