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

/** @param {any} report */
function limitsOf({ format, gaps = [], case: reference }) {
  if (format === 1) return `; a report of this older format names no gap in the log${reference ? '' : ', and MAY BE ABOUT ITS LAST REVOKE ALONE'}`;
  return gaps.map((/** @type {any} */ { from, until }) =>
    `; a RECOVERY or a restore has lost any revoke ${micros(from) ? `from ${from} to ${until}` : 'of an unknown time'}, and any store that was declared then`).join('');
}

/**
 * @param {Buffer} bytes @param {import('./trust.mjs').Trust} trust
 * @param {import('./parts.mjs').Part[]} bundles those that came with it. It must cover the ones of its case.
 * @param {boolean} [paired] whether it is named for them, and so must be of their case
 * @returns {string} what was proven
 */
export function verifyErasure(bytes, trust, bundles, paired = false) {
  const report = parseStrictly(bytes);
  check(report.format === 1 || report.format === 2, `this is erasure report format ${report.format}, and only formats 1 and 2 are known`);
  check(report.proof, "it has no proof: save one with 'fenceline erasure show --out'");
  only(report, 'format cluster through at stores proof', report.format === 1 ? 'case' : 'case gaps');
  only(report.proof, 'leaf checkpoint endorsement');
  check(report.case !== '', 'its case is empty');
  check(!('gaps' in report) || report.gaps.length > 0, 'bad gaps');
  const gaps = (report.gaps ?? []).flatMap((/** @type {any} */ gap) => {
    only(gap, 'from until');
    return [time(gap.from), time(gap.until)];
  });
  const log = openLog(report.proof, trust);
  const head = [text(report.cluster), text(report.case ?? ''), u64(report.through), time(report.at), u32(report.stores.length)];
  checkLeaf(log, report.proof.leaf, [report.format, 'E', [...head, ...report.stores.flatMap(storeFields), ...gaps]], 'the report');
  for (const bundle of bundles.filter((each) => paired || each.case === report.case)) {
    check(bundle.case === report.case, 'the report of erasure beside it is of another case');
    check(report.proof.checkpoint.startsWith(`${bundle.origin}\n`), 'a restore or a recovery lies between the report of erasure and the bundle beside it');
    check(bundle.last <= report.through, `the report of erasure stops at receipt ${report.through}, and the bundle beside it goes on to ${bundle.last}`);
  }
  const others = [];
  for (const store of report.stores) {
    check(store.state === stateOf(store, report), 'the state of a store was changed');
    if (store.state !== 'erased') others.push(`; ${plain(store.name)}: ${store.state.toUpperCase()}`);
  }
  const subject = 'case' in report ? `case ${plain(report.case)}` : 'the revokes';
  return `at ${report.at}, ${report.stores.length - others.length} of ${report.stores.length} stores had erased ${subject} through receipt ` +
    `${report.through}${others.join('')}${limitsOf(report)}; each erasure is its owner's statement, which was recorded and not checked; signed by ${log.signers}`;
}
