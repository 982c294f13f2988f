// Finds what happened to one cell or request, as far as the link's role allows.
import { call, reasonOf } from "./api.js";
import { cellName, clock, date, empty, h, plural } from "./dom.js";
import { isAdmin, onlyLooks } from "./link.js";

const searchMillis = 30000;
const shownLines = 200;

// attempt returns a call's answer, or why there is none.
const attempt = (path, body) => call(path, body, searchMillis).catch((error) => ({ failure: reasonOf(error) }));

export async function find(page, { cell, request }, errors) {
  const { name: fleet, id } = page;
  const logs = onlyLooks() ? null : await attempt("logs/search", { fleet, id, cell, request, errors, lines: shownLines });
  // A request's first line names its own cell, and later ones may name the cells that it sent mail to.
  cell ||= request ? logs?.entries?.find((e) => e.fields?.cell)?.fields.cell : "";
  const found = { cell, request, logs };
  if (cell) await locate(page, found);
  return found;
}

// standing changes whenever a cell may have left a node, or a cell that had none may have got one.
function standing({ nodeList }, name) {
  const nodes = nodeList.filter((node) => (name ? node.name === name : node.state === "Serving"));
  return JSON.stringify(nodes.map((node) => [node.name, node.state, node.release, node.ranges]));
}

// locate sets the holder of a cell that was found.
export async function locate({ name: fleet, id, status }, found) {
  found.standing = null;
  found.holder = await attempt("cells/locate", { fleet, id, cell: found.cell });
  found.standing = standing(status, found.holder.name);
}

export const isOutdated = (found, status) => !!found.standing && found.standing !== standing(status, found.holder.name);

// inspect counts the cell's rows, which may take long, so it waits for a press.
export const inspect = ({ name: fleet, id }, cell) => attempt("cells/inspect", { fleet, id, cell });

const failed = (what, { failure }) => h("p.alarm", null, `Could not ${what}: ${failure}`);

function place({ cell, holder, details }, hosts) {
  if (holder.failure) return failed("find the cell's node", holder);
  const slow = hosts.find((host) => host.name === holder.host)?.slow;
  return h("p.place", null, h("span", null, "Requests for ", h("b", null, cellName(cell)),
    holder.name ? ` go to ${holder.name}${holder.host ? ` on ${holder.host}` : ""}, with release ${holder.release}.` : " have no node just now.",
    !!holder.state && holder.state !== "Serving" && h("span.alarm", null, ` That node is ${holder.state.toLowerCase()}.`),
    !!slow && h("span.alarm", null, ` That host is slow (${slow}).`),
    !details && h("small", null, `Every name has a node, so this does not show that the cell exists. ${isAdmin() ? "Inspect does." : "An admin can inspect it."}`)),
    isAdmin() && !details && h("button", { "data-key": "inspect", "data-inspect": "" }, "Inspect"));
}

function contents(d) {
  if (d.failure) return failed("inspect the cell", d);
  const tables = (d.tables ?? []).map((t) => `${t.name} (${t.rows < 0 ? "not counted" : plural(t.rows, "row")})`);
  return h("p.contents", null,
    [plural(d.bytes, "byte"), plural(d.commit, "commit"), plural(d.migrations, "migration"), plural(d.sockets, "socket"),
      plural(d.timers, "timer"), plural(d.tasks, "task"), `${plural(d.mail, "letter")} to deliver`].join(" · "),
    h("small", null, `Tables: ${tables.join(", ") || "none"}`));
}

const isError = (entry) => !!entry.failure;

function line(entry, index) {
  const { stack, request, ...fields } = entry.fields ?? {};
  return h("li", null, h("time", { title: date(entry.time) }, clock(entry.time)),
    h("div", null,
      h(`b.${isError(entry) ? "alarm" : ""}`, null, entry.message), " ",
      Object.entries(fields).map(([key, value]) => h("span.field", null, h("span.muted", null, `${key}=`), ["cell", "from"].includes(key) ? cellName(value) : value, " ")),
      h("small", null, `${date(entry.time)} · ${entry.gateway ?? `${entry.node} on ${entry.host}`} `,
        !!request && h("button.link", { "data-key": `request ${index}`, "data-request": request }, `request ${request}`)),
      !!stack && h("pre", null, stack)));
}

function lines({ logs, request }, errorsOnly) {
  if (!logs) return empty("Errors and logs may quote users' data, so they need a link from a token with the role deployer.");
  if (logs.failure) return failed("search the logs", logs);
  const errors = logs.entries.filter(isError);
  const none = errorsOnly ? "No error matches." : `No line matches. ${request ? "A request that succeeds leaves a line only if the app logs one." : ""}`;
  return h("div", null,
    empty(logs.entries.length ? `${logs.more ? "The last " : ""}${plural(logs.entries.length, "line")}, newest first, with ${plural(errors.length, "error")}.` : none),
    (logs.missing ?? []).map((sentence) => h("p.alarm", null, sentence)),
    h("ol.events.lines", null, (errorsOnly ? errors : logs.entries).map(line).reverse()));
}

// result describes what find has returned, or a search that is under way.
export function result(found, hosts, errorsOnly) {
  if (!found) return h("div");
  if (found.pending) return empty("Searching…");
  return h("div", null, !!found.holder && place(found, hosts), !!found.details && contents(found.details), lines(found, errorsOnly));
}
