# A change of settings inherited `--urgent` and `--accept`

**Found by** an independent tester of the gate (a model), at 870be305.

## How it showed

Somebody ran `env set`, with no flag, while a `deploy --urgent` was at its canary. The setting made a route delete rows. It was not held, and passed a manual stage. `--accept all` did the same.

## Cause

A change during a rollout is a new release of the same program, and it kept the deploy's flags on purpose, so that the program's differences were not asked about twice.
But a comparison cannot tell the program's differences from the setting's, even on a route that was named.

## Fix

A change keeps only `--rollback-on-failure` and `--replace-hosts`, as the manual said, and `--upgrade` until the program has every cell.

## Cost

A change during a rollout must accept the program's differences again, and stops at the stages.

## Tests

`TestAcceptedRoutesAndHasteAreForOneReleaseAlone`, in internal/protocol/fleet. It replaces a test that asserted the old rule.
