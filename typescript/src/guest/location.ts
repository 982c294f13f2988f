// A request's URL lacks its cell's name. So a URL that the app makes from it would, as it stands, lead a client to another cell.
import { unescape } from "node:querystring";

function beginsWith({ pathname }: URL, cell: string): boolean {
  return unescape(pathname.split("/")[1] ?? "") === cell;
}

/**
 * Puts the cell's name into a full URL on the request's host, unless it is there, as in a page's own address. Where the app's path
 * begins with the same word, that is taken for the app's. The node does the like for a Location that is only a path.
 */
export function inCell(location: string, requestURL: string, cell: string): string {
  if (!URL.canParse(location)) {
    return location;
  }
  const [to, from] = [new URL(location), new URL(requestURL)];
  if (to.host !== from.host || (beginsWith(to, cell) && !beginsWith(from, cell))) {
    return location;
  }
  to.pathname = `/${encodeURIComponent(cell)}${to.pathname}`;
  return to.href;
}
