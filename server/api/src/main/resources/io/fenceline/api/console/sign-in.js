// Signs a person in through an issuer. The node speaks to the issuer, and the person approves in another tab.

import { ask, Refusal } from "./api.js";
import { byId, messageOf, show } from "./dom.js";

/** The node may wait for the issuer for most of this. */
const TIMEOUT_MILLIS = 15000;
const SLOWER_SECONDS = 5;

/** @typedef {{issuer: string, url: string, user_code: string, device_code: string, interval_seconds: number}} Begun */

/** @param {string} path @param {object} body */
const post = async (path, body) => (await ask(path, body, TIMEOUT_MILLIS)).json();

/** @param {Begun} begun @returns {Promise<string>} */
async function collect({ issuer, device_code, interval_seconds }) {
  for (let seconds = interval_seconds; ; ) {
    await new Promise((resolve) => setTimeout(resolve, seconds * 1000));
    const polled = await post("v1/sign-ins", { issuer, device_code });
    if (polled.token) return polled.token.token;
    if (polled.slower) seconds += SLOWER_SECONDS;
  }
}

/** @param {Begun} begun */
function showCode({ url, user_code }) {
  if (!/^https?:/.test(url)) throw new Error("the issuer named no page to open");
  /** @type {HTMLAnchorElement} */ (byId("approve-link")).href = url;
  show("approve-code", user_code);
  byId("approve").hidden = false;
}

/** @param {(token: string) => Promise<void>} signIn */
export function startSignIn(signIn) {
  const button = /** @type {HTMLButtonElement} */ (byId("through-issuer"));
  button.onclick = async () => {
    button.disabled = true;
    show("sign-in-error", "");
    try {
      const issuer = /** @type {HTMLInputElement} */ (byId("issuer")).value.trim();
      const begun = await post("v1/sign-ins/device", issuer ? { issuer } : {});
      showCode(begun);
      const token = await collect(begun);
      if (!byId("sign-in").hidden) await signIn(token);
    } catch (error) {
      if (error instanceof Refusal && error.status === 400) byId("which-issuer").hidden = false;
      show("sign-in-error", `Not signed in: ${messageOf(error)}.`);
    }
    byId("approve").hidden = true;
    button.disabled = false;
  };
}
