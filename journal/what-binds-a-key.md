# Which headers an idempotency key is bound to

**Problem.** Without `Admit`, a key was bound to headers whose names had one of 25 words, such as `token`. Two callers who differed only in `X-Uid` or
`X-Shop-Domain` and used one key were taken for one: the second got the first's answer, and its write was dropped.

**The wrong guess** is in [recorded-answers.md](recorded-answers.md): that a list of credentials can be complete, and a list of what varies cannot. Neither
can. What matters is what a gap costs. A missing credential leaks an answer and loses a write, silently. A missing tracing header gives a 422, which
applies nothing twice and says why.

| option | verdict |
| --- | --- |
| Add words such as `uid` and `shop`. | The next app has another. |
| Bind every header. | Any traced client, and any proxy that adds a request id, could never repeat a request. |
| Give differing headers a key of their own. | A retry that differs in an unlisted header would write twice. |
| A setting with more names. | `Admit` already is that, and is exact. |
| **Bind all but a list of those that vary.** | Chosen. |

The list has exact names, vendors' prefixes, and a few whole words such as `retry` and `trace-id`, since home-made counters have no fixed name.
A prefix is listed only if nothing under it names a caller. So `X-Forwarded-`, `X-Envoy-`, `Cf-` and `Sec-` are not: `X-Forwarded-Host` can be the
tenant. The retry headers of the AWS, Google Cloud and Stripe libraries were looked up in public source and tests. The others are model-listed from
knowledge of the tracers and proxies, and no live proxy was tried.

## Across an upgrade

A record of the earlier release has a digest with credentials, followed by one without if `Admit` named the caller. That release compares the start, or the end.

Replacing the first digest would have given every repeat 422 for ten minutes after a rebuild, and again after a rollback. A client that then picks a new
key writes twice. So the new digest goes between the two, behind a byte that makes the length odd. The earlier release finds what it looks for, and this
one judges a record without the new digest by the old rule. It costs 17 bytes a key. The new digest covers the old one, so the body is hashed no more often,
and nothing that got 422 before is replayed now.

`TestAKeyTakesEffectOnceAcrossARebuildOfTheAppAndBack` runs a program built with the earlier library, its rebuild and the rollback.
