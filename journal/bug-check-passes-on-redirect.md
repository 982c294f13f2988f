# B5: A check passed on a redirect to a sign-in page

**Found by** an independent tester (a model).

**How it showed.** A URL in `rollout.checks` answered 302, and the release passed.

**Cause.** The redirect was followed, and the page that it led to answered 200.

**Fix.** A redirect fails the check.

**Cost and limits.** A check must name its final URL.

**Test.** `TestACheckThatRedirectsFails` in `test/e2e`.
