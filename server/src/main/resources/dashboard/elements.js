// Builds DOM nodes. Strings become text nodes, so names, keys and records are never parsed as markup.

const SVG_NAMESPACE = "http://www.w3.org/2000/svg";

function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    element.setAttribute(name, value);
  }
  element.append(...children.flat());
  return element;
}

export function getElement(id) {
  return document.getElementById(id);
}

export function createElement(tag, attributes, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

export function createSvgElement(tag, attributes, ...children) {
  return fillElement(document.createElementNS(SVG_NAMESPACE, tag), attributes, children);
}

/** Keeps the children that are unchanged, and so their focus and text selection. */
export function updateChildren(parent, ...children) {
  const nodes = children.flat().map((child) => (child instanceof Node ? child : new Text(child)));
  nodes.forEach((node, index) => {
    const previous = parent.childNodes[index];
    if (!previous) {
      parent.append(node);
    } else if (!previous.isEqualNode(node)) {
      previous.replaceWith(node);
    }
  });
  while (parent.childNodes.length > nodes.length) {
    parent.lastChild.remove();
  }
}

export function createBadge(state, text = state) {
  return createElement("span", { class: `badge ${state}` }, text);
}

export function createNote(...children) {
  return createElement("p", { class: "note" }, ...children);
}

/** `severity` is "error" or "warning". */
export function createAlert(severity, title, ...paragraphs) {
  return createElement(
    "div",
    { class: `alert ${severity}` },
    createElement("strong", {}, title),
    paragraphs.map((paragraph) => createElement("p", {}, paragraph)),
  );
}

/** Draws `segments` of `{ name, permille }` side by side. */
export function createBar(segments) {
  const parts = segments.map(({ name, permille }) => {
    const part = createElement("span", { class: `activity-${name}` });
    // The content security policy refuses a style attribute, but not this property.
    part.style.width = `${permille / 10}%`;
    return part;
  });
  return createElement("span", { class: "bar", "aria-hidden": "true" }, parts);
}
