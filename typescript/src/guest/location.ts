// A request's URL lacks its cell's name. So a URL that the app makes from it would, as it stands, lead a client to another cell.
import { unescape } from "node:querystring";

/** Counts the segments at the start of a path that are the cell's name. */
function leadingNames({ pathname }: URL, cell: string): number {
  return `${pathname.slice(1)}/`.split("/").findIndex((segment) => unescape(segment) !== cell);
}

/** Is the same for the spellings of one page that apps redirect between: with or without www or a last slash, and on any port. */
function pageOf({ hostname, pathname }: URL): string {
  return hostname.replace(/^www\./, "") + pathname.replace(/\/$/, "");
}

/**
 * Puts the cell's name into a full URL on the request's host, unless that begins with the name more often than the app's own path does.
 * The node does the like for a Location that is only a path.
 */
export function inCell(location: string, requestURL: string, cell: string): string {
  if (!URL.canParse(location)) {
    return location;
  }
  const [to, from] = [new URL(location), new URL(requestURL)];
  if ((to.host !== from.host && pageOf(to) !== pageOf(from)) || leadingNames(to, cell) > leadingNames(from, cell)) {
    return location;
  }
  to.pathname = `/${encodeURIComponent(cell)}${to.pathname}`;
  return to.href;
}
