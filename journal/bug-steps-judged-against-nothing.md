# The gate stopped a sound app's first release with the new library

**Found by** a tester (a model) who read [the fix that made steps evidence](bug-gate-cannot-see-runs-fail.md).

**How it showed.** A run polled in a loop, and its step failed twice before it worked. The same source, built with 0.7.0, got the verdict `errors` against its build with 0.6.0.

**Cause.** Nodes of 0.6.0 count no steps. So the new release's steps were held against the old one's other tasks, which never failed.

| option | verdict |
| --- | --- |
| Judge no steps against a release of 0.6.0. | A release whose steps all throw would pass once more. |
| Go by whether the old release has reported any step. | A release that adds a run's first steps would never answer for them. |
| **Against nodes of protocol 7, judge a function's steps only while none has worked.** | Chosen. The sum of all tasks has steps in it, so then only its routes are judged. |

**Cost.** In that one release, steps that fail more often than before pass if some work. Steps that only ever fail, as in a long poll, still get a verdict. The saved baseline has a new field.

**Test.** `TestStepsAreComparedOnlyWithAReleaseThatCountsThem`.
