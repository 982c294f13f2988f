# R10: A release whose `Admit` redirected everybody passed

**Found by** an independent tester of the controller (a model).

**How it showed.** `deploy --wait` exited 0, and every cell answered 302.

**Cause.** Only a 4xx from `Admit` was evidence. A rehearsal even went on to the handler after such a redirect.

**Fix.** A redirect from `Admit` counts as a rejection, in the evidence and in a rehearsal. It is compared with the old release's share, like any other.

**Cost:** an app built with fa2ef7c does not count them. If `Admit` redirects over a quarter of its requests, its first rebuilt release is judged bad and must be resumed with `--force`.

**Tests:** `TestARedirectByAdmitIsARejection`.
