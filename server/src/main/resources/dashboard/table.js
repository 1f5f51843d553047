// A table that sorts by any column and shows its first rows. Updates leave its buttons in place.

import { createElement, createNote, updateChildren } from "./elements.js";

const COLLAPSED_ROW_COUNT = 8;
const COLLATOR = new Intl.Collator("en", { numeric: true });

export class SortableTable {
  #columns;
  #sortIndex;
  #isDescending;
  #isExpanded = false;
  #rows = [];
  #headings;
  #body = createElement("tbody", {});
  #table;
  #expander = createElement("button", { class: "expander" });
  #emptyNote;

  /**
   * Each column has a `title`, a `getValue` to sort by, and optionally `render`, `isNumeric` and
   * `className`. A numeric column sorts descending at first.
   */
  constructor(parent, { columns, sortIndex, emptyText = "" }) {
    this.#columns = columns;
    this.#sortIndex = sortIndex;
    this.#isDescending = Boolean(columns[sortIndex].isNumeric);
    this.#headings = columns.map((column, index) => {
      const button = createElement("button", {}, column.title);
      button.addEventListener("click", () => this.#sortBy(index));
      return createElement("th", { scope: "col", class: getCellClass(column) }, button);
    });
    this.#table = createElement(
      "table",
      { class: "sortable" },
      createElement("thead", {}, createElement("tr", {}, this.#headings)),
      this.#body,
    );
    this.#expander.addEventListener("click", () => {
      this.#isExpanded = !this.#isExpanded;
      this.#render();
    });
    this.#emptyNote = createNote(emptyText);
    parent.append(this.#table, this.#expander, this.#emptyNote);
  }

  setRows(rows) {
    this.#rows = rows;
    this.#render();
  }

  #sortBy(index) {
    this.#isDescending =
      index === this.#sortIndex ? !this.#isDescending : Boolean(this.#columns[index].isNumeric);
    this.#sortIndex = index;
    this.#render();
  }

  #render() {
    const { getValue, isNumeric } = this.#columns[this.#sortIndex];
    const compare = isNumeric ? (a, b) => a - b : COLLATOR.compare;
    const sign = this.#isDescending ? -1 : 1;
    const rows = this.#rows.toSorted((a, b) => sign * compare(getValue(a), getValue(b)));
    const shownRows = this.#isExpanded ? rows : rows.slice(0, COLLAPSED_ROW_COUNT);
    updateChildren(
      this.#body,
      shownRows.map((row) => this.#createRow(row)),
    );
    const direction = this.#isDescending ? "descending" : "ascending";
    this.#headings.forEach((heading, index) =>
      heading.setAttribute("aria-sort", index === this.#sortIndex ? direction : "none"),
    );
    this.#table.hidden = rows.length === 0;
    this.#emptyNote.hidden = rows.length > 0 || this.#emptyNote.textContent === "";
    this.#expander.hidden = rows.length <= COLLAPSED_ROW_COUNT;
    this.#expander.setAttribute("aria-expanded", this.#isExpanded);
    this.#expander.textContent = this.#isExpanded
      ? `Show the first ${COLLAPSED_ROW_COUNT}`
      : `Show all ${rows.length.toLocaleString("en")}`;
  }

  #createRow(row) {
    const cells = this.#columns.map((column) =>
      createElement(
        "td",
        { "data-title": column.title, class: getCellClass(column) },
        (column.render ?? column.getValue)(row),
      ),
    );
    return createElement("tr", {}, cells);
  }
}

function getCellClass(column) {
  return column.className ?? (column.isNumeric ? "number" : "");
}
