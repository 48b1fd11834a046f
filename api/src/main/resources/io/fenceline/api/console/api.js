// @ts-check
// The parts of the HTTP API that the console uses. openapi.yaml has the whole.

/**
 * @typedef {{component: number, acknowledged_through: number, cause?: string, held: number[]}} Laggard
 * @typedef {{host: string, table: number, components: number, millis_since_renewal: number,
 *   lease_expired: boolean, reported_through: number, trouble?: string, laggards: Laggard[]}} Host
 * @typedef {{name: string, address: string, reachable: boolean, trouble?: string}} LogNode
 * @typedef {{cluster: string, node: string, leader?: string, lease_millis: number,
 *   bound_millis: number, position: number, open_receipts: number, grants: number,
 *   registry_version: number, nodes: LogNode[], hosts: Host[]}} Status
 * @typedef {{number: number, name: string, kind: string, owner: string, host: string, table: number}} Member
 * @typedef {{earliest: string, latest: string}} Moment
 * @typedef {{id: number, target: {patient?: string, app?: string, scope?: string}, requester: string,
 *   requested: Moment, accepted: Moment, completed?: Moment,
 *   counts: {total: number, acknowledged: number, fenced: number, pending: number}}} Receipt
 * @typedef {{receipts: Receipt[], next?: number}} Page
 */

export class Refusal extends Error {
  /** @param {{status: number, detail: string}} problem */
  constructor(problem) {
    super(problem.detail);
    this.status = problem.status;
  }
}

/** @param {string} path @param {object} [body] @returns {Promise<Response>} */
export async function ask(path, body) {
  const response = await fetch(path, {
    method: body ? "POST" : "GET",
    body: body && JSON.stringify(body),
    headers: { authorization: `Bearer ${sessionStorage.getItem("token")}` },
    signal: AbortSignal.timeout(5000),
  });
  if (!response.ok) throw new Refusal(await response.json());
  return response;
}

/** @returns {Promise<Status>} */
export const status = async () => (await ask("v1/status")).json();

/** @returns {Promise<{version: number, components: Member[]}>} */
export const registry = async () => (await ask("v1/registry")).json();

/** @param {object} query @returns {Promise<Page>} */
export const search = async (query) => (await ask("v1/searches", query)).json();

/** @param {string} id @returns {Promise<Receipt>} */
export const receipt = async (id) => (await ask(`v1/receipts/${encodeURIComponent(id)}`)).json();

/** Milliseconds from request to completion. @param {Receipt} receipt @returns {number | undefined} */
export function took({ requested, completed }) {
  return completed && Math.max(0, Date.parse(completed.latest) - Date.parse(requested.latest));
}
