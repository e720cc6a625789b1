// Elements and links. Text from the server reaches the page only as text nodes and attribute values.

/**
 * A view shows one state of the URL. refresh loads its data again, and returns the milliseconds until the next call.
 * @typedef {{element: HTMLElement, refresh: (signal: AbortSignal) => Promise<number>}} View
 */

/** The text of a note until the first refresh of its view ends. */
export const LOADING_TEXT = "Loading…";

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {Partial<NoInfer<HTMLElementTagNameMap[Tag]>>} properties
 * @param {...(Node | string)} children
 * @returns {HTMLElementTagNameMap[Tag]}
 */
export function createElement(tag, properties = {}, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children.filter((child) => child !== ""));
  return element;
}

/**
 * Changes the children of parent in place to equal children, which keeps the focus and the selected text.
 * It copies attributes and text, not event handlers.
 * @param {Element} parent
 * @param {...(Node | string)} children
 */
export function updateChildren(parent, ...children) {
  const nodes = children.filter((child) => child !== "").map((child) => typeof child === "string" ? new Text(child) : child);
  while (parent.childNodes.length > nodes.length) parent.lastChild?.remove();
  nodes.forEach((node, index) => {
    const present = parent.childNodes[index];
    if (!present) return parent.append(node);
    if (present.isEqualNode(node)) return;
    if (!(present instanceof Element && node instanceof Element && present.tagName === node.tagName)) return present.replaceWith(node);
    for (const name of present.getAttributeNames()) if (!node.hasAttribute(name)) present.removeAttribute(name);
    for (const { name, value } of node.attributes) present.setAttribute(name, value);
    updateChildren(present, ...node.childNodes);
  });
}

/** @returns {Record<string, string | undefined>} */
export function readState() {
  return Object.fromEntries(new URLSearchParams(location.hash.slice(1)));
}

/** Returns a text that is equal for two states that show the same sensor. @param {Record<string, string | undefined>} state */
function identifySensor({ view, match, sensor, bucket, measurement, group }) {
  const parts = view === "chart" || view === "latest" ? [match] : [sensor, bucket, measurement, !sensor && view === "group" ? group : ""];
  return JSON.stringify(parts.map((part) => part ?? ""));
}

/**
 * Returns a link to the current state with changes. An empty value removes its key. The choice of angles ends with its sensor,
 * and a fixed range, a condition and a gap with their view. A farm's view does not show the selector, so it passes none on.
 * @param {Record<string, string>} changes
 */
export function buildLink(changes) {
  const state = readState();
  if (identifySensor(state) !== identifySensor({ ...state, ...changes })) delete state.angles;
  if (changes.view && changes.view !== state.view) {
    state.start = state.end = state.where = state.gap = undefined;
    if (state.view === "group") delete state.match;
  }
  const entries = Object.entries({ ...state, ...changes }).filter(([, value]) => value);
  return `#${new URLSearchParams(/** @type {string[][]} */ (entries))}`;
}

/**
 * Applies changes together with the text fields that are named after a key of the URL, since the new view replaces those.
 * Without a change, it loads the view again.
 * @param {Record<string, string>} changes
 */
export function changeState(changes) {
  const previousHash = location.hash;
  const fields = /** @type {NodeListOf<HTMLInputElement>} */ (document.querySelectorAll("main input[name]"));
  location.hash = buildLink({ ...Object.fromEntries([...fields].map(({ name, value }) => [name, value.trim()])), ...changes });
  if (location.hash === previousHash) dispatchEvent(new HashChangeEvent("hashchange"));
}

/** @param {string} text @param {Record<string, string>} changes @param {boolean} isCurrent */
export function createLink(text, changes, isCurrent = false) {
  return createElement("a", { href: buildLink(changes), ariaCurrent: String(isCurrent) }, text);
}

/** @param {string} title @param {...(Node | string)} children */
export function createCard(title, ...children) {
  return createElement("section", { className: "card" }, createElement("h2", {}, title), ...children);
}

/** @param {string} text */
export function createNote(text) {
  return createElement("p", { className: "muted" }, text);
}

/** @param {string} text @param {"good" | "warning" | "bad"} level */
export function createBadge(text, level) {
  return createElement("span", { className: `badge ${level}` }, text);
}

/** @param {Record<string, Node | string | undefined>} figures By title. */
export function createFigures(figures) {
  return Object.entries(figures).map(([title, content = ""]) =>
    createElement("div", { className: "card figure" }, createElement("span", { className: "muted" }, title), createElement("strong", {}, content)));
}
