// Builds the page from text nodes only, so that no name or identifier is ever read as markup.

/**
 * @typedef {string | Node} Content
 * @typedef {"good" | "warn" | "bad" | "held" | "faint"} Tone
 * @typedef {{tone: Tone, text: string}} State
 * @typedef {{key: string | number, cells: Content[]}} Row
 */

export const MAX_ROWS = 100;
const PADDING = /^[\s\p{Cf}]+|[\s\p{Cf}]+$/gu;

/** Control and formatting characters, and every space but the plain one. */
const UNSEEN = /(?! )[\p{Cc}\p{Cf}\p{Cs}\p{Z}]/gu;

/** @param {string} id @returns {HTMLElement} */
export const byId = (id) => /** @type {HTMLElement} */ (document.getElementById(id));

/** @param {string} character @returns {string} */
export const codeOf = (character) => `U+${character.codePointAt(0)?.toString(16).toUpperCase().padStart(4, "0")}`;

/** Spells out what could hide, or reorder the text around it. @param {Content} content @returns {Content} */
const visible = (content) =>
  typeof content === "string" ? content.replace(UNSEEN, (character) => `<${codeOf(character)}>`) : content;

/** @param {string} tag @param {object} properties @param {...Content} children @returns {HTMLElement} */
export function make(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children.map(visible));
  return element;
}

/** @param {State} state @returns {HTMLElement} */
export const toned = ({ tone, text }) => make("span", { className: tone }, text);

/** An identifier has a box of its own, whatever its script and its spaces. @param {string} text @returns {HTMLElement} */
export const named = (text) => make("bdi", { className: "name" }, text);

/** The three cells of a target. @param {import("./api.js").Receipt["target"]} target @returns {HTMLElement[]} */
export const targetCells = (target) =>
  /** @type {const} */ (["patient", "app", "scope"]).map((part) =>
    target[part] ? named(target[part]) : make("i", { className: "faint" }, `every ${part}`),
  );

/** The same for a recovery's hold or confirmation, which only counts its grants. @param {number} grants @returns {Content[]} */
export const recoveredCells = (grants) => [make("i", { className: "faint" }, counted(grants, "recovered grant")), "", ""];

/** Leaves the element alone if nothing changed, or a screen reader would repeat it. @param {string} id @param {Content} content */
export function show(id, content) {
  const fresh = make("span", {}, content);
  if (!byId(id).firstChild?.isEqualNode(fresh)) byId(id).replaceChildren(fresh);
}

/**
 * Fills a table's body. It draws a limited number of rows, so put those that matter first.
 * @template T
 * @param {string} id @param {T[]} items @param {(item: T) => Row} rowOf @param {string} ifEmpty
 */
export function fill(id, items, rowOf, ifEmpty) {
  const body = byId(id);
  const table = /** @type {HTMLTableElement} */ (body.parentElement);
  const labels = [...table.querySelectorAll("th")].map((heading) => heading.textContent ?? "");
  const rows = items.slice(0, MAX_ROWS).map((item) => {
    const { key, cells } = rowOf(item);
    const row = make("tr", {}, ...cells.map((cell, i) => labelled(labels[i], cell)));
    row.dataset.key = String(key);
    return row;
  });
  const note = items.length > MAX_ROWS ? `and ${count(items.length - MAX_ROWS)} more` : rows.length ? "" : ifEmpty;
  if (note) rows.push(make("tr", {}, make("td", { colSpan: labels.length, className: "faint" }, note)));

  const focused = body.contains(document.activeElement) ? document.activeElement : null;
  reconcile(body, rows);
  if (focused instanceof HTMLElement && document.activeElement !== focused) {
    const twin = [...body.querySelectorAll("button")].find((button) => button.isEqualNode(focused));
    (twin ?? table).focus({ preventScroll: true });
  }
}

/** On a narrow screen each cell shows its heading. @param {string} label @param {Content} content */
function labelled(label, content) {
  const cell = make("td", {}, make("span", {}, content));
  cell.dataset.label = label;
  return cell;
}

/**
 * Keeps the rows and cells that have not changed, so that focus and a selection survive a refresh.
 * @param {HTMLElement} body @param {HTMLElement[]} rows
 */
function reconcile(body, rows) {
  const wanted = new Set(rows.map((row) => row.dataset.key));
  const kept = new Map();
  for (const old of body.querySelectorAll("tr")) {
    if (wanted.has(old.dataset.key) && !kept.has(old.dataset.key)) kept.set(old.dataset.key, old);
    else old.remove();
  }
  rows.forEach((fresh, place) => {
    const row = kept.get(fresh.dataset.key) ?? fresh;
    kept.delete(fresh.dataset.key);
    [...fresh.children].forEach((cell, i) => {
      if (!row.children[i].isEqualNode(cell)) row.children[i].replaceWith(cell);
    });
    if (body.children[place] !== row) body.insertBefore(row, body.children[place] ?? null);
  });
}

/** @param {number} value @returns {string} */
export const count = (value) => Math.round(value).toLocaleString("en-US");

/** @param {number} value @param {string} noun @returns {string} */
export const counted = (value, noun) => `${count(value)} ${noun}${value === 1 ? "" : "s"}`;

/** @param {number} millis @returns {string} */
export const duration = (millis) => (millis < 1000 ? `${count(millis)} ms` : `${(millis / 1000).toFixed(1)} s`);

/** How long ago, by this machine's clock. @param {string} time @returns {string} */
export function age(time) {
  const minutes = Math.max(0, Math.floor((Date.now() - Date.parse(time)) / 60000));
  const hours = Math.floor(minutes / 60);
  if (hours >= 48) return `${Math.floor(hours / 24)} days`;
  return hours > 1 ? `${hours} h` : `${minutes} min`;
}

/** Those that are filled in, without what was pasted around them. @param {HTMLFormElement} form @returns {Record<string, string>} */
export function fieldsOf(form) {
  const fields = [...new FormData(form)].map(([name, value]) => [name, String(value).replace(PADDING, "")]);
  return Object.fromEntries(fields.filter(([, value]) => value));
}

/** Has the browser save a file. @param {Blob} file @param {string} name */
export function keep(file, name) {
  const href = URL.createObjectURL(file);
  make("a", { href, download: name }).click();
  URL.revokeObjectURL(href);
}

/** A text as part of a file's name. @param {string} text @returns {string} */
export const stem = (text) => text.replace(/[^\p{L}\p{N}]+/gu, "-");

/** The verifiers find a case's report of erasure by this name. @param {string} reference @returns {string} */
export const bundleName = (reference) => `case-${stem(reference)}.bundle`;

/** To the second. @param {string} time @returns {string} */
export const utc = (time) => `${time.slice(0, 19).replace("T", " ")} UTC`;

/** @param {unknown} error @returns {string} */
export const messageOf = (error) => (error instanceof Error ? error.message : String(error));
