// A table that sorts, filters and pages its rows, and keeps those choices across refreshes.

import { compareTexts, formatNumber } from "./format.js";
import { createElement, updateChildren } from "./page.js";

/** @typedef {string | {key: string | number | bigint, create: () => Node | string}} Cell A cell sorts by its key. The filter searches text keys. */

const PAGE_ROW_COUNT = 50;

/** @param {Cell} cell */
function getKey(cell) {
  return typeof cell === "string" ? cell : cell.key;
}

/** Sorts numbers before texts. @param {string | number | bigint} a @param {string | number | bigint} b */
function compareKeys(a, b) {
  if (typeof a === "string") return typeof b === "string" ? compareTexts(a, b) : 1;
  return typeof b === "string" ? -1 : Number(a > b) - Number(a < b);
}

/** @param {number | null} number Null if unknown. @returns {Cell} */
export function createNumberCell(number, format = formatNumber) {
  return number === null ? "unknown" : { key: number, create: () => format(number) };
}

/** A narrow screen shows the title inside the cell. @param {Cell} cell @param {string} title */
function createCellElement(cell, title) {
  const element = createElement("td", {}, typeof cell === "string" ? cell : cell.create());
  element.dataset.title = title;
  return element;
}

export class Table {
  /** @type {string[]} */
  #titles = [];
  /** @type {Cell[][]} */
  #rows = [];
  /** @type {string | undefined} */
  #sortTitle;
  #isDescending = false;
  #pageIndex = 0;
  #filter = createElement("input", { type: "search", placeholder: "Filter", ariaLabel: "Filter", oninput: () => this.#showPage(0) });
  #previous = createElement("button", { onclick: () => this.#showPage(this.#pageIndex - 1) }, "Previous");
  #next = createElement("button", { onclick: () => this.#showPage(this.#pageIndex + 1) }, "Next");
  #summary = createElement("span", { className: "muted" });
  #table = createElement("table", { onclick: (event) => this.#sortByClickedColumn(event) });
  element = createElement("div", { hidden: true },
    createElement("div", { className: "toolbar" }, this.#filter, this.#previous, this.#next, this.#summary),
    createElement("div", { className: "table" }, this.#table));

  /** @param {string[]} titles @param {Cell[][]} rows */
  show(titles, rows) {
    this.#titles = titles;
    this.#rows = rows;
    this.element.hidden = rows.length === 0;
    this.#showPage(this.#pageIndex);
  }

  /** @param {Event} event */
  #sortByClickedColumn({ target }) {
    if (!(target instanceof HTMLButtonElement)) return;
    this.#isDescending = this.#sortTitle === target.textContent && !this.#isDescending;
    this.#sortTitle = target.textContent;
    this.#showPage(0);
  }

  #selectRows() {
    const words = this.#filter.value.toLowerCase().split(/\s+/);
    const rows = this.#rows.filter((cells) => {
      const text = cells.map(getKey).filter((key) => typeof key === "string").join(" ").toLowerCase();
      return words.every((word) => text.includes(word));
    });
    const column = this.#titles.findIndex((title) => title === this.#sortTitle);
    if (column >= 0) rows.sort((a, b) => (this.#isDescending ? -1 : 1) * compareKeys(getKey(a[column]), getKey(b[column])));
    return rows;
  }

  /** @param {number} pageIndex */
  #showPage(pageIndex) {
    const rows = this.#selectRows();
    const pageCount = Math.max(1, Math.ceil(rows.length / PAGE_ROW_COUNT));
    this.#pageIndex = Math.max(0, Math.min(pageIndex, pageCount - 1));
    const start = this.#pageIndex * PAGE_ROW_COUNT;
    const pageRows = rows.slice(start, start + PAGE_ROW_COUNT);
    this.#previous.hidden = this.#next.hidden = pageCount === 1;
    updateChildren(this.#summary, rows.length === 0 ? "No row matches." : `${start + 1} to ${start + pageRows.length} of ${rows.length}`);
    const order = this.#isDescending ? "descending" : "ascending";
    const headers = this.#titles.map((title) =>
      createElement("th", { ariaSort: title === this.#sortTitle ? order : null }, createElement("button", {}, title)));
    updateChildren(this.#table,
      createElement("thead", {}, createElement("tr", {}, ...headers)),
      createElement("tbody", {}, ...pageRows.map((cells) =>
        createElement("tr", {}, ...cells.map((cell, index) => createCellElement(cell, this.#titles[index]))))));
  }
}
