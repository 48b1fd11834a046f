// Holds the bundles of one case against each other.
import { basename } from 'node:path';
import { micros, plain } from './encodings.mjs';

/** @typedef {{case?: string, from?: string, until?: string, last: number, origin: string, file?: string}} Part what a verified bundle covers */

/** @param {Part} part */
const start = ({ from }) => (from ? micros(from) : -1n);

/** @param {Part[]} parts @returns {string[]} the first time that the parts of each case leave out between them */
export function holesIn(parts) {
  return [...new Set(parts.flatMap((part) => part.case ?? []))].flatMap((name) => {
    const [first, ...others] = parts.filter((part) => part.case === name).sort((a, b) => Number(start(a) - start(b)));
    let reached = first.until;
    for (const { from, until } of others) {
      if (!reached) break;
      if (from && micros(from) > micros(reached)) {
        return [`the parts of case ${plain(JSON.stringify(name))}: they do not meet, and the revokes from ${reached} until ${from} are missing`];
      }
      reached = until && (micros(until) > micros(reached) ? until : reached);
    }
    return [];
  });
}

/**
 * No part says how many there were, so only the names in a zip file tell a case that has lost an end from a range.
 * @param {Part[]} parts @returns {string[]} which end each case lacks whose parts are named as those of a whole case
 */
export function lostEndsOf(parts) {
  const ofWholeCases = parts.filter((part) => /^part-\d{5}\.bundle$/.test(basename(part.file ?? '')));
  return [...new Set(ofWholeCases.flatMap((part) => part.case ?? []))].flatMap((name) => {
    const own = ofWholeCases.filter((part) => part.case === name);
    const lost = own.every((part) => part.from) ? 'first' : own.every((part) => part.until) && 'last';
    return lost ? [`the parts of case ${plain(JSON.stringify(name))}: the case's ${lost} part is missing. ` +
      'If only a range of time was asked for, rename each part-NNNNN.bundle to range-NNNNN.bundle'] : [];
  });
}
