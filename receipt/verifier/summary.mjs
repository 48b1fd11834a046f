// Derives a bundle's summary from its revokes, as docs/receipt-format.md describes.
import { check, micros } from './encodings.mjs';
import { shortfalls } from './leaves.mjs';

/** Finds the statement that covers each of a rising series of ids. @param {any[]} statements */
function covering(statements) {
  const sorted = [...statements].sort((a, b) => a.first - b.first);
  let at = 0;
  return (/** @type {number} */ id) => {
    while (sorted[at + 1]?.first <= id) at++;
    return sorted[at]?.first <= id && id <= sorted[at].last ? sorted[at] : undefined;
  };
}

/** @param {bigint} time in microseconds */
const format = (time) => `${new Date(Number(time / 1000n)).toJSON().slice(0, -1)}${String(time % 1000n).padStart(3, '0')}Z`;

/** @param {any[]} seals @param {any[]} rollCalls each with its `lists` */
export function summarize(seals, rollCalls) {
  const [sealOf, callOf] = [seals, rollCalls].map(covering);
  const counts = { revokes: 0, ended: 0, ended_nothing: 0, uncounted: 0, restored: 0, without_roll_call: 0, components: 0 };
  const [unheard, unmet] = [new Map(), new Map()];
  /** @type {bigint[]} */
  const accepted = [];
  let [lastId, lastStale] = [0, 0n];

  /** @param {any} revoke @returns {any} the lists of those who did not confirm it */
  function count(revoke) {
    const [seal, call] = [sealOf(revoke.id), callOf(revoke.id)];
    check(seal && revoke.id > lastId, `revoke ${revoke.id} is out of order, or has no seal`);
    lastId = revoke.id;
    counts.revokes++;
    counts.ended += revoke.ended ?? 0;
    counts.ended_nothing += Number('ended' in revoke ? revoke.ended === 0 : !revoke.known);
    counts.uncounted += Number(!('ended' in revoke));
    counts.restored += Number(seal.restored === true);
    counts.without_roll_call += Number(!call && seal.blocked_at_host === true);
    const at = micros(revoke.accepted.latest);
    const [sealed, deadline] = [micros(seal.at.latest), at + BigInt(revoke.bound_millis) * 1000n];
    const stale = sealed < deadline ? sealed : deadline;
    lastStale = stale > lastStale ? stale : lastStale;
    accepted.push(at);
    return (call ?? seal).lists;
  }

  /** Counts the silent for a run of revokes from `id` on. @param {Map<number, any>} members @param {any} run */
  function countSilent(members, { lists, id, revokes }) {
    const fences = lists.components.filter((/** @type {any} */ fence) => fence.after < id);
    const causes = new Map(fences.map((/** @type {any} */ fence) => [fence.component, fence.cause]));
    const tables = new Set(lists.tables);
    for (const number of tables.size ? members.keys() : causes.keys()) {
      const component = members.get(number);
      const cause = component && (causes.get(number) ?? (tables.has(component.table) && 'lease_expired'));
      if (cause) unheard.set(number, { component, cause, revokes: revokes + (unheard.get(number)?.revokes ?? 0) });
    }
  }

  return {
    /** Takes the revokes of one registry version. @param {any} registry @param {number} joined @param {any[]} revokes */
    add(registry, joined, revokes) {
      counts.components += joined;
      /** @type {any[]} neighbours that the same components did not confirm */
      const runs = [];
      for (const revoke of revokes) {
        const lists = count(revoke);
        if (runs.at(-1)?.lists !== lists || revoke.id > runs.at(-1).limit) {
          const cuts = lists.components.map((/** @type {any} */ f) => f.after).filter((/** @type {number} */ after) => after >= revoke.id);
          const limit = cuts.reduce((/** @type {number} */ a, /** @type {number} */ b) => Math.min(a, b), Infinity);
          runs.push({ lists, id: revoke.id, limit, revokes: 0 });
        }
        runs.at(-1).revokes++;
      }
      for (const run of runs) countSilent(registry.members, run);
      for (const { declared, registered } of shortfalls(registry.declared, registry.members.values())) {
        const key = JSON.stringify([declared.name, declared.kind, declared.owner, declared.count]);
        const before = unmet.get(key) ?? { registered, revokes: 0 };
        unmet.set(key, { declared, registered: Math.min(registered, before.registered), revokes: before.revokes + revokes.length });
      }
    },
    finish: () => ({
      ...counts,
      first_accepted: format(accepted.sort((a, b) => Number(a - b))[0]),
      last_accepted: format(accepted[accepted.length - 1]),
      last_stale: format(lastStale),
      not_heard_from: [...unheard].sort(([a], [b]) => a - b).map(([, each]) => each),
      absent: [...unmet.values()],
    }),
  };
}
