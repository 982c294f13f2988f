// Builds elements, and words figures. Text only ever becomes text nodes.

const escaped = (character) => `\\u{${character.codePointAt(0).toString(16)}}`;

// Any text may quote a user's, in which a control of direction would reorder the words around it.
const inOrder = (child) => (typeof child === "string" ? child.replace(/\p{Bidi_Control}/gu, escaped) : child);

export function h(tag, attributes, ...children) {
  const [name, ...classes] = tag.split(".");
  const element = document.createElement(name);
  element.classList.add(...classes.filter(Boolean));
  for (const [key, value] of Object.entries(attributes ?? {})) element.setAttribute(key, value);
  element.append(...children.flat().filter((child) => child !== false && child != null).map(inOrder));
  return element;
}

export function svg(name, attributes, children = []) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", name);
  for (const [key, value] of Object.entries(attributes)) element.setAttribute(key, value);
  element.append(...children);
  return element;
}

// fill leaves an unchanged part alone, which keeps its selection. In a changed one, the focus stays on the same data-key.
export function fill(parent, content) {
  if (content.isEqualNode(parent.firstChild)) return;
  const key = parent.contains(document.activeElement) && document.activeElement.dataset.key;
  parent.replaceChildren(content);
  if (key) (parent.querySelector(`[data-key="${CSS.escape(key)}"]`) ?? parent.querySelector("[data-key]"))?.focus({ preventScroll: true });
}

export const count = (n) => n.toLocaleString("en-US");
export const plural = (n, noun) => `${count(n)} ${noun}${n === 1 ? "" : "s"}`;
export const percent = (share) => `${share > 0 && share < 0.1 ? Number((100 * share).toFixed(2)) : Math.floor(100 * share + 1e-9)}%`;
export const millis = (nanos) => (nanos >= 1e7 ? count(Math.round(nanos / 1e6)) : (nanos / 1e6).toFixed(1));
export const clock = (time) => new Date(time).toLocaleTimeString("en-GB");
export const date = (time) => new Date(time).toLocaleString("en-GB", { dateStyle: "medium", timeStyle: "short" });
export const words = (name) => name.replace(/(?<=[a-z])[A-Z]/g, (letter) => ` ${letter.toLowerCase()}`);
export const capital = (text) => text.replace(/^[a-z](?=[a-z]*(\s|$))/, (letter) => letter.toUpperCase());
export const command = (text) => h("code.command", null, text);
export const empty = (text) => h("p.muted", null, text);
export const badge = (state) => h(`span.badge.${state}`, null, words(state));

// cellName quotes a name that has a space or a character that cannot be seen, and spells those characters out.
export function cellName(name) {
  const spelt = name.replace(/["\\]/g, "\\$&").replace(/(?! )[\p{C}\p{Z}\p{Default_Ignorable_Code_Point}]/gu, escaped);
  return h("bdi.cell", null, spelt === name && !name.includes(" ") ? name : `"${spelt}"`);
}

export function span(nanos) {
  const seconds = nanos / 1e9;
  const [length, unit] = [[3600, "h"], [60, "min"]].find(([length]) => seconds >= length && seconds % length === 0) ?? [1, "s"];
  return `${seconds / length} ${unit}`;
}

// A release keeps its colour from page to page, unless it is judged bad.
export function colourOf(release, history) {
  const bad = history.some((r) => r.release === release && r.outcome === "Bad");
  return bad ? "bad" : `hue${release % 4}`;
}

// provenance shows a release's commit, and its link if a browser may follow that.
export function provenance({ commit, link }) {
  const text = commit ? h("code", { title: commit }, /^[0-9a-f]{13,}$/.test(commit) ? commit.slice(0, 12) : commit) : "link";
  if (/^https?:\/\//i.test(link ?? "")) return h("a.address", { href: link, title: link, rel: "noreferrer", target: "_blank", "data-key": link }, text);
  return !!commit && h("small", null, text);
}
