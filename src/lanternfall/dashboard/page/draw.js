// Templates that escape whatever is put in them, and a redraw that keeps the elements that are already there,
// so that a refresh each second never takes away a click, the focus or a tooltip.

class Markup {
  constructor(text) { this.text = text; }
}

function markupOf(value) {
  if (value instanceof Markup) return value.text;
  if (Array.isArray(value)) return value.map(markupOf).join("");
  if (value == null || value === false) return "";
  return String(value).replace(/[&<>"']/g, (character) => `&#${character.charCodeAt(0)};`);
}

export const html = (parts, ...values) => new Markup(String.raw({ raw: parts }, ...values.map(markupOf)));
export const byId = (id) => document.getElementById(id);

export function draw(id, markup) {
  const template = document.createElement("template");
  template.innerHTML = markupOf(markup);
  template.content.querySelectorAll("table.stacks").forEach(labelCells);
  patch(byId(id), template.content);
}

/** On a narrow screen the rows of such a table become cards, whose cells show their columns' headings. */
function labelCells(table) {
  const headings = [...table.tHead.rows[0].cells].map((cell) => cell.textContent.trim());
  for (const row of table.tBodies[0].rows) {
    for (const cell of row.cells) if (cell.cellIndex && cell.colSpan === 1) cell.dataset.label = headings[cell.cellIndex];
  }
}

function patch(parent, wanted) {
  const children = [...wanted.childNodes];
  children.forEach((fresh, index) => {
    const old = parent.childNodes[index];
    if (!old) parent.append(fresh);
    else if (old.nodeName !== fresh.nodeName) old.replaceWith(fresh);
    else if (old.nodeType !== Node.ELEMENT_NODE) {
      if (old.data !== fresh.data) old.data = fresh.data;
    } else if (!old.isEqualNode(fresh)) {
      for (const name of old.getAttributeNames()) if (!fresh.hasAttribute(name)) old.removeAttribute(name);
      for (const { name, value } of fresh.attributes) old.setAttribute(name, value);
      patch(old, fresh);
    }
  });
  while (parent.childNodes.length > children.length) parent.lastChild.remove();
}

// What nobody has measured is a dash, never a zero.
const orDash = (format) => (value) => (value == null ? "–" : format(value));
const FORMATS = [0, 1, 2, 3, 4].map(
  (digits) => new Intl.NumberFormat("en-US", { minimumFractionDigits: digits, maximumFractionDigits: digits }),
);
const fixed = (value, digits) => FORMATS[digits].format(value);

export const whole = orDash((value) => fixed(value, 0));
export const compact = orDash(new Intl.NumberFormat("en-US", { notation: "compact", maximumSignificantDigits: 3 }).format);
export const number = orDash((value) => fixed(value, value === 0 || value >= 100 ? 0 : value < 1 ? 2 : 1));
export const percent = orDash((share) => `${fixed(100 * share, (share > 0.99 && share < 1) || (share > 0 && share < 0.01) ? 1 : 0)}%`);
export const dollars = orDash((usd) => `$${fixed(usd, usd >= 100 ? 0 : usd < 0.1 ? 4 : 2)}`);
export const duration = orDash((s) => (s < 1 ? `${fixed(1000 * s, 0)} ms` : `${fixed(s, s < 10 ? 2 : 1)} s`));
const scaled = (units) => orDash((giga) => {
  const step = [1, 1e-3].findIndex((least) => giga >= 0.9995 * least);
  return giga === 0 ? "0" : `${+(giga * (step < 0 ? 1e6 : 1e3 ** step)).toPrecision(3).replace(/(\.\d\d)\d+$/, "$1")} ${units.at(step)}`;
});
export const bitRate = scaled(["Gb/s", "Mb/s", "kb/s"]);
export const bytes = scaled(["GB", "MB", "kB"]);
export const timeOfDay = (at_s) => new Date(1000 * at_s).toLocaleTimeString("en-GB");
export const sum = (values) => values.reduce((total, value) => total + value, 0);
export const count = (many, thing) => `${whole(many)} ${thing}${many === 1 ? "" : "s"}`;
