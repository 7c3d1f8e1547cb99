// DOM construction. A string child always becomes a text node; nothing here parses HTML.

function populateElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (name.startsWith("on")) element.addEventListener(name.slice(2), value);
    else if (value !== false && value !== undefined) element.setAttribute(name, value === true ? "" : value);
  }
  setChildren(element, children);
  return element;
}

/** Replaces the children of element. Arrays are flattened, and false, null and undefined are skipped. */
export function setChildren(element, ...children) {
  element.replaceChildren(...children.flat(Infinity).filter((child) => child !== false && child !== null && child !== undefined));
}

function createFactories(namespace) {
  return new Proxy({}, {
    get: (_, tag) => (...children) => {
      const attributes = children[0]?.constructor === Object ? children.shift() : {};
      return populateElement(document.createElementNS(namespace, tag), attributes, children);
    },
  });
}

/** html.TAG([attributes], ...children) creates an element. An attribute onEVENT adds a listener. */
export const html = createFactories("http://www.w3.org/1999/xhtml");
export const svg = createFactories("http://www.w3.org/2000/svg");

export function createButton(label, onclick, attributes = {}) {
  return html.button({ type: "button", onclick, ...attributes }, label);
}

/** Returns the error of a user's action. If the caller inserts it in the current task, it scrolls into view. */
export function createAlert(...children) {
  const alert = html.div({ class: "notice danger", role: "alert" }, children);
  requestAnimationFrame(() => alert.scrollIntoView({ block: "nearest" }));
  return alert;
}

export function setDocumentTitle(title) {
  document.title = `${title} · oncopool`;
}

export function downloadText(fileName, type, text) {
  const url = URL.createObjectURL(new Blob([text], { type }));
  html.a({ href: url, download: fileName }).click();
  setTimeout(() => URL.revokeObjectURL(url), 60_000);
}

/** Returns a heading that takes the focus when its view is shown. */
export function createTitle(...children) {
  return html.h1({ tabindex: -1 }, children);
}

/** Returns a table in a container that scrolls by keyboard. rows holds arrays of cells. */
export function createTable(label, headings, rows) {
  return html.div({ class: "table-scroller", role: "region", "aria-label": label, tabindex: 0 }, html.table(
    html.thead(html.tr(headings.map((heading) => html.th({ scope: "col" }, heading)))),
    html.tbody(rows.map(([name, ...cells]) => html.tr(html.th({ scope: "row" }, name), cells.map((cell) => html.td(cell))))),
  ));
}
