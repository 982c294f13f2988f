// Keeps the link that the page was opened with.

export const place = () => new URLSearchParams(location.hash.slice(1));

// The link's fragment, which a browser sends to no server, has the token and its role, the controllers' addresses and the
// patterns of fleets' and previews' URLs. They are kept only together, so no other link can say where this token may go.
const linkKeys = ["token", "role", "controllers", "fleets", "previews"];
export const link = () => new URLSearchParams(sessionStorage.getItem("link") ?? "");

// These are what the tab has stored of its orders, and of the fleet that it last showed.
const carriedKeys = ["orders", "last"];

// takeLink moves a link out of the address bar, and reports whether there was one. A page that leaves for another
// controller adds what it carries. That too is taken only with a token, so no link can give orders under another's.
export function takeLink() {
  const rest = place();
  if (!rest.has("token")) return false;
  sessionStorage.setItem("link", new URLSearchParams(linkKeys.map((key) => [key, rest.get(key) ?? ""])));
  for (const key of carriedKeys) sessionStorage.setItem(key, rest.get(key) ?? "");
  for (const key of [...linkKeys, ...carriedKeys]) rest.delete(key);
  history.replaceState(null, "", `#${rest}`);
  return true;
}

// onwardFragment takes the link, what is carried and the chosen fleet to another controller's page.
export const onwardFragment = () => `${link()}&${new URLSearchParams(carriedKeys.map((key) => [key, sessionStorage.getItem(key) ?? ""]))}&${place()}`;

// remember keeps as much of a fleet as a pause must name, for a page that loads while nobody leads.
export const remember = ({ name, status: { seen } }) => sessionStorage.setItem("last", JSON.stringify({ name, status: { seen } }));

export function remembered(name) {
  try {
    const last = JSON.parse(sessionStorage.getItem("last"));
    return last.name === name && last.status.seen ? last : null;
  } catch {
    return null;
  }
}

export const signedIn = () => link().has("token");
export const signOut = () => sessionStorage.removeItem("link");
export const onlyLooks = () => link().get("role") === "viewer";
export const isAdmin = () => link().get("role") === "admin";

export function fleetURL(name) {
  const pattern = link().get(name.includes(".") ? "previews" : "fleets") ?? "";
  return /^https?:/.test(pattern) ? pattern.replace("*", name) : "";
}

// shareLink lets a new tab borrow the link of one that is open at the same controller, and calls borrowed when it has.
// Nothing is stored for that, so closing the last tab still signs out.
export function shareLink(borrowed) {
  const tabs = new BroadcastChannel("link");
  tabs.onmessage = ({ data }) => {
    if (data.wanted && signedIn()) tabs.postMessage({ link: link().toString() });
    if (data.link && !signedIn()) {
      sessionStorage.setItem("link", data.link);
      borrowed();
    }
  };
  if (!signedIn()) tabs.postMessage({ wanted: true });
}
