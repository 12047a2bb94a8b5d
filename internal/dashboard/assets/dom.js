// Strings enter the document only as text nodes and attribute values.

// `share` sets the percentage that the style sheet fills. Other keys are attributes.
export function createElement(tagName, { share, ...attributes }, ...children) {
  const element = document.createElement(tagName);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  if (share !== undefined) element.style.setProperty("--share", `${share}%`);
  element.append(...children);
  return element;
}

// Each cell has its column's label, which a narrow screen shows instead of the header.
export const createRow = (cells) =>
  createElement("tr", {}, ...Object.entries(cells).map(([label, content]) => createElement("td", { "data-label": label }, ...[content].flat())));

export const createHeader = (labels) => createElement("thead", {}, createElement("tr", {}, ...labels.map((label) => createElement("th", {}, label))));

// Changes only what differs, so that the selection, the focus and scroll positions survive.
export function updateChildren(parent, children) {
  const existingNodes = [...parent.childNodes];
  children.forEach((child, index) => {
    const [existing, expected] = [existingNodes[index], child instanceof Node ? child : new Text(child)];
    if (!existing) parent.append(expected);
    else if (existing.nodeName !== expected.nodeName) existing.replaceWith(expected);
    else if (!existing.isEqualNode(expected)) updateNode(existing, expected);
  });
  for (const extra of existingNodes.slice(children.length)) extra.remove();
}

function updateNode(existing, expected) {
  if (existing instanceof Text) {
    existing.data = expected.data;
    return;
  }
  for (const name of existing.getAttributeNames()) {
    if (!expected.hasAttribute(name)) existing.removeAttribute(name);
  }
  for (const { name, value } of expected.attributes) {
    // The content security policy refuses a style attribute.
    if (name === "style") existing.style.cssText = value;
    else existing.setAttribute(name, value);
  }
  updateChildren(existing, [...expected.childNodes]);
}

export const updateContent = (id, ...children) => updateChildren(document.getElementById(id), children);

export function updateFigures(id, figures) {
  const createFigure = ([label, value]) => createElement("div", {}, createElement("dt", {}, label), createElement("dd", { "data-label": label }, value));
  updateContent(id, ...Object.entries(figures).map(createFigure));
}
