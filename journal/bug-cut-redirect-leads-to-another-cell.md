# A redirect that is cut short leads to another cell

**Found by** an independent tester of the clients (a model). It was open in 0.5.0, which this entry describes. [One exchange](one-exchange.md) has the fix.

**How it shows.** Over plain HTTP, a connection broke within `Location: /user07/new`. Chromium followed `/user0`, the write was saved there, and `send` returned 200. That was so for 2 of 300 redirected writes under breaks at random bytes.

**Cause.** Without TLS, Chromium takes a cut header for a whole one, and follows it within `fetch`.

**What does not work.** A page can read no field of a redirect, even with `redirect: "manual"`, so `send` cannot follow one itself. A second `Location` does not guard the first.
To bind a key to its first cell would refuse an app's own redirects to another. HTTPS has no such fault.

**Not tried.** A node could give `send` a redirect as plain data, which `send` would check and follow itself. `send` would then have to repeat all of `fetch`'s rules for redirects, those for credentials and other origins too.
A relative `Location` would keep a cut one within its cell, but the write could still reach a wrong path there.

**Test:** DATA30's script in `test/known`, which is expected to fail.
