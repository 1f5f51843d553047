// Builds DOM nodes. Strings become text nodes, so names and stall causes are never parsed as markup.

const SVG_NAMESPACE = "http://www.w3.org/2000/svg";
const COMPACT_NUMBER = new Intl.NumberFormat("en", {
  notation: "compact",
  maximumSignificantDigits: 3,
});

function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    element.setAttribute(name, value);
  }
  element.append(...children.flat());
  return element;
}

export function createElement(tag, attributes, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

export function createSvgElement(tag, attributes, ...children) {
  return fillElement(document.createElementNS(SVG_NAMESPACE, tag), attributes, children);
}

export function createTable(headings, rows) {
  const createRow = (cellTag, cells) =>
    createElement(
      "tr",
      {},
      cells.map((cell) => createElement(cellTag, {}, cell)),
    );
  return createElement(
    "table",
    {},
    createRow("th", headings),
    rows.map((row) => createRow("td", row)),
  );
}

export function formatCount(count) {
  return COMPACT_NUMBER.format(Math.round(count));
}
