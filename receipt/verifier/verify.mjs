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
import { holesIn, lostEndsOf } from './parts.mjs';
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

/** @param {Buffer | undefined} bytes */
const isBundle = (bytes) => bytes?.[0] === 0x1f && bytes[1] === 0x8b;

/**
 * @param {string} file @param {ReturnType<typeof readArguments>} given @param {import('./parts.mjs').Part[]} parts gains a bundle's
 * @returns {string | (() => string)} what was proven, or for a report, how to prove it once all bundles are known
 */
function verify(file, { trust, kept }, parts) {
  const bytes = isList(file) ? undefined : readFileSync(file);
  if (bytes && isBundle(bytes)) {
    const { proven, part } = verifyBundle(bytes, trust, kept, existsSync(erasureOf(file)) ? readFileSync(erasureOf(file)) : undefined);
    parts.push({ ...part, file });
    return proven;
  }
  check(bytes?.toString('latin1', 0, 4) !== 'PK\x03\x04', 'it is a zip file, as a bundle in parts is: unzip it, and name all its parts');
  const isReport = bytes && /"stores"\s*:/.test(bytes.toString());
  if (isReport) {
    return () => {
      check(!kept || parts.length > 0, '--checkpoint is for bundles');
      return verifyErasure(bytes, trust, parts);
    };
  }
  check(!kept, '--checkpoint is for bundles');
  return bytes ? verifyReceipt(file, bytes, trust) : verifyList(file, trust);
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
  /** @type {import('./parts.mjs').Part[]} */
  const parts = [];
  const beside = new Set(given.files.flatMap((file) => [rollCallOf(file), proofOf(file)]));
  const steps = given.files.filter((name) => !beside.has(name)).map((file) => ({ file, step: () => verify(file, given, parts) }));
  for (const { file, step } of steps) {
    try {
      const proven = step();
      if (typeof proven === 'string') console.log(`VERIFIED ${file}: ${proven}`);
      else steps.push({ file, step: proven });
    } catch (error) {
      console.log(`REFUSED ${file}: ${reasonOf(error)}`);
      status = 1;
    }
  }
  for (const hole of [...holesIn(parts), ...lostEndsOf(parts)]) {
    console.log(`REFUSED ${hole}`);
    status = 1;
  }
  return status;
}

process.exitCode = main();
