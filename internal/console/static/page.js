// Elements and links. Text from the server reaches the page only as text nodes and attribute values.

/**
 * A view shows one state of the URL. refresh loads its data again, and returns the milliseconds until the next call.
 * @typedef {{element: HTMLElement, refresh: (signal: AbortSignal) => Promise<number>}} View
 */

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {Partial<NoInfer<HTMLElementTagNameMap[Tag]>>} properties
 * @param {...(Node | string)} children
 * @returns {HTMLElementTagNameMap[Tag]}
 */
export function createElement(tag, properties = {}, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

/** @returns {Record<string, string | undefined>} */
export function readState() {
  return Object.fromEntries(new URLSearchParams(location.hash.slice(1)));
}

/** Returns a link to the current state with changes. An empty value removes its key. @param {Record<string, string>} changes */
export function buildLink(changes) {
  const entries = Object.entries({ ...readState(), ...changes }).filter(([, value]) => value);
  return `#${new URLSearchParams(/** @type {string[][]} */ (entries))}`;
}

/** @param {Record<string, string>} changes */
export function changeState(changes) {
  location.hash = buildLink(changes);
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

/** @param {Record<string, string>} figures By title. */
export function createFigures(figures) {
  return Object.entries(figures).map(([title, text]) =>
    createElement("div", { className: "card figure" }, createElement("span", { className: "muted" }, title), createElement("strong", {}, text)));
}

/** @param {string[]} titles @param {(Node | string)[][]} rows */
export function createTable(titles, rows) {
  return createElement("table", {},
    createElement("thead", {}, createElement("tr", {}, ...titles.map((title) => createElement("th", {}, title)))),
    createElement("tbody", {}, ...rows.map((cells) => createElement("tr", {}, ...cells.map((cell) => createElement("td", {}, cell))))));
}

export function createSelectorForm() {
  const input = createElement("input", {
    value: readState().match ?? "", placeholder: 'power{turbine="t00412"}', ariaLabel: "Selector", spellcheck: false,
  });
  /** @param {Event} event */
  const onsubmit = (event) => {
    event.preventDefault();
    changeState({ match: input.value.trim() });
  };
  return createElement("form", { className: "selector", onsubmit }, input, createElement("button", { className: "primary" }, "Show"));
}
