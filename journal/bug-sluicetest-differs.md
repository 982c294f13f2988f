# `sluicetest` changed requests, and deployed an edited migration

**Found by** an independent tester of the clients (a model).

**How it showed.** `?q=100%&tags=a;b&z=1` reached the app as `z=1`, and `X-Forwarded-For` not at all. `Deploy` took an app whose applied migration was edited, which a fleet refuses.

**Cause.** The proxy in front of the test's gateway cleans both by default. `Deploy` rehearsed, but kept no record of migrations.

**Fix.** The proxy puts them back, and `Deploy` uses the controller's ledger, with the repair of a migration that has failed in a cell.

`Start` also took a migration that cannot run, for which a first `sluice deploy` exits 1. It now waits for the node's trial of an empty database, and returns its error.

**Cost.** A test that deploys an edited migration, or starts with a broken one, now fails, as the release would.

**Tests.** Those in `sluicetest/production_test.go`.
