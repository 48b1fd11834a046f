// Names the components whose guards hold less than they do by default, as docs/guard.md lists them.
import { plain } from './encodings.mjs';

const FULLY_GUARDED = ['kernel-timer', 'receiver-gated'];

/** @param {any[]} members @returns {string} a clause, or nothing */
export function weakGuards(members) {
  const weak = members.filter((member) => !FULLY_GUARDED.includes(member.enforcement));
  const names = weak.map((member) => plain(`${JSON.stringify(member.name)} (${member.enforcement})`));
  return weak.length ? `; not fully guarded: ${names.join(', ')}` : '';
}
