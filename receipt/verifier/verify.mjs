#!/usr/bin/env node
// Verifies Fenceline receipts, bundles, lists of the affected and reports of erasure offline. Needs Node 18.3 or later,
// and the other files of this directory.
// A roll call beside a receipt, as NAME.roll-call beside NAME.json, is verified with it. So is a bundle's report of erasure.
// Prints a line for each file. Exits with 0 if all hold, 1 if any does not, and 2 on bad usage.
import { existsSync, readFileSync } from 'node:fs';
import { parseArgs } from 'node:util';
import { verifyBundle } from './bundle.mjs';
import { check, plain } from './encodings.mjs';
import { erasureOf, verifyErasure } from './erasure.mjs';
import { isList, proofOf, verifyList } from './list.mjs';
import { rollCallOf, verifyReceipt } from './receipt.mjs';
import { parseKeyFile } from './trust.mjs';

/** A reason may quote the file. @param {any} error */
const reasonOf = (error) => plain(String(error.message));

function readArguments() {
  const { values, positionals } = parseArgs({ options: { checkpoint: { type: 'string' } }, allowPositionals: true });
  const [keyFile, ...files] = positionals;
  check(files.length > 0, 'usage: node verify.mjs KEY_FILE FILE... [--checkpoint KEPT_FILE]');
  const kept = values.checkpoint === undefined ? undefined : Object(JSON.parse(readFileSync(values.checkpoint, 'utf8')));
  return { trust: parseKeyFile(readFileSync(keyFile, 'utf8')), files, kept };
}

/** @param {string} file @param {ReturnType<typeof readArguments>} given @returns {string} what was proven */
function verify(file, { trust, kept }) {
  const bytes = isList(file) ? undefined : readFileSync(file);
  if (bytes?.[0] === 0x1f && bytes[1] === 0x8b) {
    return verifyBundle(bytes, trust, kept, existsSync(erasureOf(file)) ? readFileSync(erasureOf(file)) : undefined);
  }
  check(!kept, '--checkpoint is for bundles');
  if (!bytes) return verifyList(file, trust);
  return /"stores"\s*:/.test(bytes.toString()) ? verifyErasure(bytes, trust) : verifyReceipt(file, bytes, trust);
}

/** @returns {number} the exit status */
function main() {
  let given;
  try {
    given = readArguments();
  } catch (error) {
    console.error(reasonOf(error));
    return 2;
  }
  let status = 0;
  const beside = new Set(given.files.flatMap((file) => [rollCallOf(file), proofOf(file)]));
  for (const file of given.files.filter((name) => !beside.has(name))) {
    try {
      console.log(`VERIFIED ${file}: ${verify(file, given)}`);
    } catch (error) {
      console.log(`REFUSED ${file}: ${reasonOf(error)}`);
      status = 1;
    }
  }
  return status;
}

process.exitCode = main();
