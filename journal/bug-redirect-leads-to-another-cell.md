# A redirect that was made from `request.url` led to another cell

**Found by** three independent testers (models): of TypeScript apps, of a newcomer's path, and of suspected faults.

**How it showed.** An app trimmed a trailing slash with a 308. A POST to `/alice/notes/` was saved in a cell called `notes`.

**Cause.** `request.url` has the real host and the path without the cell. The node put the cell back only into a `Location` that begins with `/`.
Go's `r.URL` has no host, so Go apps did not have that fault. Both languages had another: from `/alice`, with no slash, a relative `Location` replaced the cell's name.

**Fix.** The guest puts the cell into a full URL on the request's host. It leaves one that begins with the cell's name, as a `Referer` does, unless the app's own path begins with that word as often.
The same page on another port, or with or without `www`, counts too. A guest does not know the fleet's other domains, so a URL on one of those was at first sent as it was.
Now the guest sends any other host's URL in both forms, and the gateway, which knows the domains, picks one.
The node puts the cell before a relative path, if the request's path was only the cell's.

**Not taken.** A mark in `request.url` that derived URLs would inherit. `Request` refuses a URL with a user's name, and another spelling of the host breaks checks of `Origin`.

**Cost.** `new URL("/bob/", request.url)` cannot be told from `new URL("/login/", request.url)`. So a TypeScript app that means another cell must now write `/../bob/` or `//HOST/bob/`.
In a cell that is itself called `login`, the second URL leads to that cell's root. A path has no such doubt.

**A port in `Host`.** Behind a proxy that sends `Host: example.test:443`, a URL without the port was another host to the guest, and the same one to the gateway, so neither added the name.
An independent tester of the clients (a model) had a write saved in another cell by that. The gateway now treats the request's own domain as it does the fleet's others.

**A guess that was wrong.** An independent tester of the clients (a model) had the cell `7` serve `/7/notes`, and redirect to `${origin}/${cell.name}/9/notes`, as 0.4.0 required. The name was added again, and the write went to another page.
Where both paths begin with the cell's name and differ, nothing tells that from a URL which was made from the request's. The request now fails, and the log says to redirect to a path. On another domain of the fleet the name is still added, since the guest cannot tell that from a stranger's.

**Tests:** `TestARedirectToAnotherDomainOfTheFleetStaysInItsCell`, `TestARedirectThatIsMadeFromTheRequestsURLStaysInItsCell`, `TestARelativeRedirectStaysInItsCell`.
