// A request's URL lacks its cell's name. So a URL that the app makes from it would, as it stands, lead a client to another cell.
import { unescape } from "node:querystring";

/** Counts the segments at the start of a path that are the cell's name. */
function leadingNames({ pathname }: URL, cell: string): number {
  return `${pathname.slice(1)}/`.split("/").findIndex((segment) => unescape(segment) !== cell);
}

function pathOf({ pathname }: URL): string {
  return pathname.replace(/\/$/, "");
}

/** Is the same for the spellings of one page that apps redirect between: with or without www or a last slash, and on any port. */
function pageOf(url: URL): string {
  return url.hostname.replace(/^www\./, "") + pathOf(url);
}

/**
 * Returns the fields that stand for an app's Location. A full URL on the request's host gets the cell's name, unless it begins with that more often
 * than the app's own path does. Only the gateway knows whether another host is the fleet's too, so it gets both URLs. The node sees to mere paths.
 * It throws if both paths begin with the name and differ, since that may be the cell's or a route's.
 */
export function locationFields(location: string, requestURL: string, cell: string): [string, string][] {
  const given: [string, string] = ["location", location];
  if (!URL.canParse(location)) {
    return [given];
  }
  const [to, from] = [new URL(location), new URL(requestURL)];
  if (leadingNames(to, cell) > leadingNames(from, cell)) {
    return [given];
  }
  const isOwn = to.host === from.host || pageOf(to) === pageOf(from);
  if (isOwn && leadingNames(to, cell) > 0 && pathOf(to) !== pathOf(from)) {
    throw new TypeError(
      "the request's path begins with its cell's name, so Sluice cannot tell whether this redirect's URL has the cell: redirect to a path, without the cell",
    );
  }
  to.pathname = `/${encodeURIComponent(cell)}${to.pathname}`;
  return isOwn ? [["location", to.href]] : [given, ["sluice-location", to.href]];
}
