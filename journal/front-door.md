# Routes and assets belong to a release

## The problem

A path's first segment named its cell. So `GET /` was an error, a client with a fixed URL such as `/mcp` made a cell of that name, and an app served its page from a
cell's transaction. The pad does that for its script, in each document's cell.

## Where they live

| option | for | against |
| --- | --- | --- |
| both in the spec, in force at once | simplest | no rollback, and a page could come before its API |
| both inside the program | one digest | a Go executable has no place for them, a changed page would upload the program again, and gateways would read programs |
| both come with the next deploy | routes and code change together | `apply` with other routes would succeed and change nothing |
| **routes in `Config` from `apply`; assets' digest in `Config` from `deploy`** | rollbacks, joins, verdicts, holds and authors already go by `Config` | a queued deploy has to keep its digest itself |

The archive is stored under `programs/`. That gave it the upload with its digest check, the sweep, the previews' quota and `deploy --from`, for about a line each.
It is tar and not zip: a preview's archive may be hostile, and a zip's directory is parsed whole, and can name the same bytes many times.

## When a gateway switches

Assets switch once the release has every cell, and at once in a rollback. An old page must work with new cells anyway, since it may stay open. The reverse is not needed.
Serving the canary's page to a share of users would need a sticky choice for each browser, and was not built.

Routes cannot wait so long. A program that expects whole paths would get no routed request as a canary, and pass untried. So a release's routes count for a path
if the cell that they choose is on that release, by the gateway's hint. That also keeps a held group on its own routes, with no further rule.

## Which changes hold

The design asked for a difference when a *sampled* path changes its cell. But a path that nobody has called lately has data too, and a fleet may keep no samples. Samples' paths are also users' values, which the leader never sees.
Two tables can be compared without any: they tell paths apart only by length and fixed segments, so one made-up path for each pair of routes and each length covers all.
`TestAnyPathThatChangesItsCellIsAmongTheMoves` checks that against every path of up to five segments, on random tables. The cost is that removing a route which nobody ever used holds too.
At first that path had no empty segment, which a `*` takes and a `{name}` does not. So from `/a/*` to `/a` and `/a/{x}/*`, the loss of `/a/` went unseen. That test found it once in about 2,000 pairs of tables.

Two traps were found by reading. A waiting difference makes its route a suspect, of which the next comparison demands a sample that cannot exist, so these are left out of the suspects.
And a fleet's first routes can keep every cell and still break the app, which then sees another path. That is a difference too.

## Two values in one name

With `cell: "{a}.{b}"`, a tester sent `/u/a.b/c` and `/u/a/b.c`, and both reached the cell `a.b.c`. So two tenants could share a database.
Escaping the values would give cells names that nobody has typed. Instead a path gets 400 if a value, other than the last, has the text that follows it. A name can then be read in only one way.
Two routes may still name one cell, since a fleet may mean that.

## The hold without a comparison

At first the hold was off when the comparison was. With `watch: 0s`, and with `--urgent`, a tester's `/rooms/a` went from `room.a` to an empty `hall.a` unasked.
A refusal at `apply` would have needed a flag of its own. Instead a fleet that compares nothing gets a result with only these differences, and no result if there are none. So `accept` and `--accept` work as ever.

- `--urgent` is held too. A change of routes that waits is in the fleet's settings, so an urgent deploy of something else would take it along. The cost is one `--accept`.
- With the comparison off, a rollback is not asked about. With it on, one to a release that has never passed its stops is compared as before. A preview is not held, since its routes are its parent's choice.
- `rollout.compare: report` still holds nothing, since that is all it says. `sluice dev` sets it.

## Routes that the app has not named

Such a route is called after its path's first word. Behind `/rooms/{id}/*` that was always `rooms`, so `/rooms/a/x` and `/rooms/a/y` were one route to the comparison, the judge and `--accept`.
A routed request now carries its route's path without the `*`, and the word is the first after that: `GET /rooms/{id}/x`. A count of segments would be shorter, but `/rooms/a/x` and `/users/a/x` would then share a name.

- The word is shown only if it is the program's. A program may write `/x` or `/rooms/:id/x`, so the vocabulary also lists each path's words by their depth. That list is read only for routed requests.
- The segments are counted in the path as it was sent, since an id may have an encoded slash.
- A pattern such as `/rooms/` covers all of the route, so it names nothing, as `/` does without routes.
- How many more bad releases this catches was not measured.

## Files first, or cells first

With cells first, no request to a cell would depend on the archive. But a route such as `/{user}/*`, or no routes at all, would hide every file. So files come first.
A gateway that cannot read the archive then refuses `GET`s, since it would otherwise send `/app.js` to a cell of that name.

## Caching

Names that look hashed could be sent as immutable. A wrong guess would keep a stale script in browsers for a year, past any rollback. So every file is revalidated. Files are compressed once, at the deploy.

## Cost

A fleet with neither has a nil `FrontDoor`, so its requests take one more comparison, and their frames are as before. Nothing was timed.

## Not done

The pad still serves its own page. Its script is bundled by the `browser:` import, so assets would add a build step and delete only about five lines.
