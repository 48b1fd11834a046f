// The parts of the HTTP API that the console uses. openapi.yaml has the whole.

/**
 * @typedef {{component: number, acknowledged_through: number, cause?: string, held: number[]}} Laggard
 * @typedef {{host: string, site?: string, table: number, components: number, millis_since_renewal: number,
 *   lease_expired: boolean, reported_through: number, trouble?: string, laggards: Laggard[]}} Host
 * @typedef {{name: string, address: string, site?: string, reachable: boolean, trouble?: string}} LogNode
 * @typedef {{declared: {name?: string, kind?: string, owner?: string, count: number}, registered: number}} Shortfall
 * @typedef {{components: number, declarations: Shortfall[]}} Absent
 * @typedef {{cluster: string, node: string, leader?: string, lease_millis: number,
 *   bound_millis: number, position: number, revokes: number, open_receipts: number, grants: number,
 *   registry_version: number, nodes: LogNode[], hosts: Host[], absent?: Absent, holds?: {stage: string, open: number, oldest?: string},
 *   recovery?: Recovered, time_in_doubt?: object,
 *   set_aside?: string[],
 *   credentials?: {in_trouble: number, listed: {kind: string, name: string, ends?: string, trouble?: string}[]}}} Status
 * @typedef {{number: number, name: string, kind: string, owner: string, host: string, table: number,
 *   enforcement: string}} Member
 * @typedef {{recovery: {id: number, from: string, until: string}, open: boolean, unconfirmed: number}} Recovered
 * @typedef {{earliest: string, latest: string}} Moment
 * @typedef {{id: number, target: {patient?: string, app?: string, scope?: string}, requester: string,
 *   case?: string, known: boolean, ended?: number, requested: Moment, accepted: Moment, last_stale: string,
 *   format: number, registry_version: number, completed?: Moment, restored?: boolean, absent?: Absent, recovery?: {id: number},
 *   hold?: {action: "hold" | "lift" | "revoke" | "revoke_and_bar", covered: number, closes?: number},
 *   expired_hosts: {host: string}[], open_work?: {component: Member, killed_by?: string}[],
 *   counts: {total: number, acknowledged: number, fenced: number, pending: number, blocked?: number}}} Receipt
 * @typedef {{id: number, target: Receipt["target"], case: string, reason: string, requester: string, placed: string, bar: boolean,
 *   needs_admin: boolean}} Hold
 * @typedef {{from?: string, until: string, recovery?: Recovered["recovery"], text: string}} Gap
 * @typedef {{hold: number, by: number, revoked: boolean}} Closed
 * @typedef {{receipts: Receipt[], next?: number, unaffected_by?: number[], perhaps_unaffected_by?: number[], closed?: Closed[]}} Page
 * @typedef {Pick<Receipt, "id" | "target" | "known">} Miss
 * @typedef {{revokes: number, pending: number, ended: number, ended_nothing: Miss[], last_stale?: string,
 *   most_absent: number, fully_guarded?: boolean, through: number, more: boolean}} CaseSummary
 * @typedef {{app?: string, receipt?: string, case?: string}} ListOf
 * @typedef {{receipt?: number, patient: string, app: string, scope: string, perhaps?: boolean}} AffectedGrant
 * @typedef {{grants: AffectedGrant[], next?: string, total?: number, exact?: boolean, proof?: object}} AffectedPage
 * @typedef {{name: string, owner: string, state: "erased" | "exceptions" | "pending" | "overdue" | "retired", due?: string,
 *   statement?: {kept: number, exceptions: string, at: string}}} Store
 * @typedef {{through: number, stores: Store[], gaps?: object[]}} ErasureReport
 * @typedef {{receipt?: number, text: string}} Remark
 * @typedef {{state: "live" | "held" | "to_be_revoked" | "revoked", granted_again: boolean, caveat?: string,
 *   reasons: Remark[], endings: Remark[]}} GrantStatus
 * @typedef {{target: {patient: string, app: string, scope: string}, live: boolean, ends?: string,
 *   ended_by: number[], perhaps_ended_by: number[], status: GrantStatus}} Grant
 * @typedef {{never_granted: boolean, grants: Grant[], receipts: Receipt[], omitted_through?: number,
 *   other_spelling?: {target: {patient: string}, grants: number}}} GrantHistory
 */

const TIMEOUT_MILLIS = 5000;

/** For answers that may have to read the archive. */
const SLOW_TIMEOUT_MILLIS = 60000;

/**
 * It is kept nowhere but here. A tab has separate storage for each node, so a sign-out at one node could not
 * remove what another had stored.
 */
let token = "";

/** @param {string} value */
export function useToken(value) {
  token = value;
}

/** Rises while the view cannot be confirmed. An answer is current only if this has not risen since it was asked for. */
export const contact = { lapses: 0 };

/** The node answered, and said no. */
export class Refusal extends Error {
  /** @param {number} status @param {string} detail */
  constructor(status, detail) {
    super(detail);
    this.status = status;
  }
}

/** @param {string} path @param {object} [body] @param {number} [timeout] @param {string} [key] @returns {Promise<Response>} */
export async function ask(path, body, timeout = TIMEOUT_MILLIS, key = undefined) {
  const response = await fetch(path, {
    method: body ? "POST" : "GET",
    body: body && JSON.stringify(body),
    headers: { authorization: `Bearer ${token}`, ...(key && { "idempotency-key": key }) },
    signal: AbortSignal.timeout(timeout),
  }).catch((cause) => {
    throw new Error("this node does not answer", { cause });
  });
  if (response.ok) return response;
  // A proxy in between answers with a page of its own.
  const problem = await response.json().catch(() => ({ detail: `the answer was HTTP ${response.status}` }));
  throw new Refusal(response.status, problem.detail);
}

/** @returns {Promise<Status>} */
export async function status() {
  /** @type {Status} */
  const answer = await (await ask("v1/status")).json();
  return answer.leader && followsRestore(answer.position) ? { ...answer, recovery: await lastRecovery() } : answer;
}

/** @returns {Promise<Recovered | undefined>} */
const lastRecovery = async () => (await (await ask("v1/recovery")).json()).last;

/** The recovery, while its hold is open. @param {Status} status @returns {Recovered | undefined} */
export const unfinishedRecovery = ({ recovery }) => (recovery && (!recovery.open || recovery.unconfirmed) ? recovery : undefined);

/** @returns {Promise<{version: number, components: Member[], absent?: Absent}>} */
export const registry = async (/** @type {number | undefined} */ version = undefined) =>
  (await ask(version === undefined ? "v1/registry" : `v1/registry?version=${version}`)).json();

/**
 * The times that restores and recoveries have dropped from the history, as far as they meet a search's.
 * @param {{from?: string, until?: string}} range @returns {Promise<Gap[]>}
 */
export async function gaps({ from, until }) {
  /** @type {{restores: Gap[]}} */
  const { restores } = await (await ask("v1/restores")).json();
  const inOrder = (/** @type {string=} */ one, /** @type {string=} */ other) => !one || !other || Date.parse(one) <= Date.parse(other);
  return restores.filter((gap) => inOrder(from, (gap.recovery ?? gap).until) && inOrder(gap.from, until));
}

/** Whether a restore came before this receipt, as its id shows. @param {number} id @returns {boolean} */
export const followsRestore = (id) => id >= 1e12;

/** @param {Record<string, unknown>} query @returns {Promise<Page>} */
export const search = async (query) =>
  (await ask("v1/searches", { ...query, include: "holds" }, query.patient ? SLOW_TIMEOUT_MILLIS : TIMEOUT_MILLIS)).json();

/** @param {number} after @param {number} limit @returns {Promise<{holds: Hold[], next?: number}>} */
export const holds = async (after, limit) => (await ask("v1/holds/list", { after, limit })).json();

/** What has closed the hold or bar that a receipt opened. @param {Receipt} receipt @returns {Promise<Closed[]>} */
export const closed = async (receipt) => (opens(receipt) && (await search({ after: receipt.id - 1, limit: 1 })).closed) || [];

/** Whether it opened a hold or a bar. @param {Receipt} receipt @returns {boolean} */
export const opens = ({ hold }) => hold?.action === "hold" || hold?.action === "revoke_and_bar";

/** Only a recovery's hold, and the lifts that confirm its grants, name nobody. @param {Pick<Receipt, "target">} receipt @returns {boolean} */
export const isOfRecovery = ({ target }) => !target.patient && !target.app;

/**
 * The key comes from the values, so a second try places no second hold, from whichever page and node. Once that hold has been
 * closed, the next key is used.
 * @param {"holds" | "bars"} kind @param {Record<string, string>} fields @returns {Promise<Receipt>}
 */
export async function place(kind, fields) {
  const hash = new Uint8Array(await crypto.subtle.digest("SHA-256", new TextEncoder().encode(JSON.stringify(fields))));
  const stem = `${kind}-${btoa(String.fromCharCode(...hash)).replace(/\W/g, "")}`;
  for (let closed = 0; ; closed++) {
    try {
      return await (await ask(`v1/${kind}`, fields, TIMEOUT_MILLIS, `${stem}-${closed}`)).json();
    } catch (error) {
      if (!(error instanceof Refusal && error.status === 409 && error.message.includes("use a new key"))) throw error;
    }
  }
}

/** @typedef {"lift" | "revoke" | "revoke?bar=true"} Closing */

/** @param {Closing} how @param {number} id @param {string} reason empty for none @returns {Promise<Receipt>} */
export const closeHold = async (how, id, reason) => (await ask(`v1/holds/${how}`, { hold: id, reason: reason || undefined })).json();

/** False for a hold and a lift. @param {Pick<Receipt, "hold">} receipt @returns {boolean} */
export const revokes = (receipt) => receipt.hold?.action !== "hold" && receipt.hold?.action !== "lift";

/** @param {string} patient @param {string | undefined} app @returns {Promise<GrantHistory>} */
export const grantHistory = async (patient, app) =>
  (await ask("v1/grants/history", { patient, app }, SLOW_TIMEOUT_MILLIS)).json();

/** @param {object} selection @param {number} after @returns {Promise<CaseSummary>} */
export const caseSummary = async (selection, after) =>
  (await ask("v1/cases/summary", { ...selection, after }, SLOW_TIMEOUT_MILLIS)).json();

/** @param {ListOf} of @param {string | undefined} after @returns {Promise<AffectedPage>} */
export const affected = async (of, after) =>
  (await ask("v1/affected", { ...of, receipt: of.receipt && Number(of.receipt), after }, SLOW_TIMEOUT_MILLIS)).json();

/** @param {string} name a case @returns {Promise<ErasureReport>} */
export const erasures = async (name) => (await ask("v1/erasures/report", { case: name }, SLOW_TIMEOUT_MILLIS)).json();

/** @param {string} name a case @returns {Promise<Blob>} */
export const erasureProof = async (name) => (await ask("v1/erasures/report?prove=true", { case: name }, SLOW_TIMEOUT_MILLIS)).blob();

/** @param {object} selection @returns {Promise<Blob>} */
export const bundle = async (selection) => (await ask("v1/bundles", selection, SLOW_TIMEOUT_MILLIS)).blob();

/** Whether the components' own answers are in a roll call. @param {Receipt} receipt @returns {boolean} */
export const hasRollCall = ({ format, restored, counts }) =>
  Boolean(counts.blocked) || (format > 1 && !restored && counts.total > 0 && counts.fenced === counts.total);

/** @param {string | number} id @returns {Promise<Receipt>} */
export const receipt = async (id) => (await ask(`v1/receipts/${encodeURIComponent(id)}`)).json();

/** Milliseconds from request to completion. @param {Receipt} receipt @returns {number | undefined} */
export function took({ requested, accepted, completed }) {
  const asked = Math.min(Date.parse(requested.latest), Date.parse(accepted.latest));
  return completed && Math.max(0, Date.parse(completed.latest) - asked);
}

/** Milliseconds from acceptance until no stale work could run. @param {Receipt} receipt @returns {number} */
export function stoppedWithin({ accepted, last_stale }) {
  return Math.max(0, Date.parse(last_stale) - Date.parse(accepted.latest));
}

/** Differs whenever a receipt has been added or completed. @param {Status} status @returns {string} */
export const receiptsVersion = (status) => `${status.cluster} ${status.position} ${status.open_receipts}`;

/** A token names its roles in its fourth part. @param {string} role @returns {boolean} */
export const hasRole = (role) => (token.split("~")[3] ?? "").split(/\W/).includes(role);
