// Holds the bundles of one case against each other.
import { micros, plain } from './encodings.mjs';

/** @typedef {{case?: string, from?: string, until?: string, last: number, origin: string}} Part what a verified bundle covers */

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
