// @ts-check
// Builds the page from text nodes only, so that no name or identifier is ever read as markup.

/** @typedef {string | Node} Content */

/** @param {string} id @returns {HTMLElement} */
export const byId = (id) => /** @type {HTMLElement} */ (document.getElementById(id));

/** @param {string} tag @param {object} properties @param {...Content} children @returns {HTMLElement} */
export function make(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

/** @param {"good" | "warn" | "bad" | "faint"} tone @param {string} text */
export const toned = (tone, text) => make("span", { className: tone }, text);

/** @param {string} id @param {Content} content */
export const show = (id, content) => byId(id).replaceChildren(content);

const MAX_ROWS = 100;

/**
 * Fills a table's body. It draws a limited number of rows, so put those that matter first.
 * @template T
 * @param {string} id @param {T[]} items @param {(item: T) => Content[]} cells @param {string} ifEmpty
 */
export function fill(id, items, cells, ifEmpty) {
  const rows = items
    .slice(0, MAX_ROWS)
    .map((item) => make("tr", {}, ...cells(item).map((cell) => make("td", {}, cell))));
  const note = items.length > MAX_ROWS ? `and ${count(items.length - MAX_ROWS)} more` : "";
  if (note || !rows.length) {
    rows.push(make("tr", {}, make("td", { colSpan: 9, className: "faint" }, note || ifEmpty)));
  }
  // Rows that have not changed stay, so that a selection or a click survives a refresh.
  const body = byId(id);
  const old = [...body.children];
  rows.forEach((row, i) => (old[i] ? old[i].isEqualNode(row) || old[i].replaceWith(row) : body.append(row)));
  old.slice(rows.length).forEach((row) => row.remove());
}

/** @param {number} value */
export const count = (value) => Math.round(value).toLocaleString("en-US");

/** @param {number} millis */
export const duration = (millis) => (millis < 1000 ? `${count(millis)} ms` : `${(millis / 1000).toFixed(1)} s`);

/** @param {unknown} error */
export const messageOf = (error) => (error instanceof Error ? error.message : String(error));
