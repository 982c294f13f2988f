# A first use of TypeScript and the comparison

An independent tester (a model) used 0.4.0, before its release, from the manual alone. The cluster was `sluice up --hosts 2` with Node.js 20,
under light traffic on a busy machine, so nothing here is a timing. The findings are as they were found. Most were [mended](#what-was-mended).

## Findings

Worst first. The app was a small shop, written once in Go and once with Hono, with six cells and about ten requests a second.

### 1. Background calls blind the comparison of a TypeScript app

Give both releases this line, where `mock` is a local service, and have the new one drop a field of `GET /items`:

```ts
setInterval(() => fetch(mock, { method: "POST", body: "{}" }).catch(() => {}), 20);
```

`deploy --dry-run` says "No difference from release 1 was found (samples compared: 100)". No `Not compared` line names the route.

| both releases have | wrong releases held, in dry runs |
| --- | --- |
| that exporter, every 20 ms | 0 of 4 |
| that exporter, every second | 4 of 4 |
| a queue that a handler fills, and that a timer sends every 20 ms, putting back what fails | 2 of 6 |
| the same app without that timer | 6 of 6 |

The last two rows tried a dropped field, a write that always throws, and a cache that gives one caller another's answer, twice each.
With the queue, real deploys passed too: the wrong cache went live, and the write that throws gave clients 500s. A Go app with such a queue
had both held. The tester's guess, not checked in the source, is that a refused call in the background is blamed on whichever sample is running.
One run did say that `GET /items`, which calls nothing, "needs the network".

### 2. A guessed route shows a user's path segment

Serve `GET /:name/profile` in TypeScript without `setRoute`, request it with three names, and run `deploy --dry-run`. The table `REHEARSED` has rows such as
`GET /zqalice/`. `rollout status` and `status --json` have them during a rollout. The table of differences rightly says `GET /*/`. This was not tried in Go.

### 3. The names of headers are not masked

Have the old release set the header `"x-" + name`, with `name` from the path, and the new one not. In both languages, the deploy's output and the status show
`header.X-Zqalice`. The manual says that users' values are never shown.

### 4. An app that does not start sealed gets no cause

A TypeScript app opened a log file with `fs.openSync(path, "a")` as it loaded. Every rollout went on uncompared, as the manual says, but the only reason was
"release 1 does not run sealed: exit status 1". The thrown error was in neither the logs nor the events.

### Smaller things

- A TypeScript release that posts `{"amount":500}` to a service in place of `{"amount":5}` passes, and the same in Go is held. The comparison's page says that
  calls are seen through Go's transport, but the page of what differs in TypeScript does not list this.
- When a release starts or stops naming its routes, the gate waits at every step for requests to the old name, such as `GET /by/:name`, which cannot come. In
  TypeScript it ended as unproven. In Go it was still waiting at the command's timeout.
- The column `DIFFERED` of a dry run counts answers that differ only by a time or a random id, right above "No difference".
- A fleet's first deploy prints "Nothing was compared with the old release" and "no sound release holds cells", though there is no old release.
- The `number` 2^53 + 2 is bound as a real, though the manual says that a whole `number` is bound as an integer. [That has been mended](guests.md#values).

## What was mended

**Background calls (1).** The guess was right: the supervisor counts a process's refused calls, whoever made them. A sample was void if a call fell into some of its
three runs but not all, and one void repeat ended its repeats, so a difference seldom became certain. Now a call that only one old run made voids nothing, if both
ended as the real event did. A void repeat leaves the doubt standing, and a route where calls left a difference in doubt gets a `Not compared` line.

With the exporter at 20 ms and about two requests a second, dry runs held the dropped field 2 times of 4 before, and 4 of 4 after. The app with the queue was not run again.
`TestCallsInTheBackgroundHideNoDifference` tries each share of runs with a call, from 0 to 100%, and failed at 62 of the 101 before. Running a trial again
on only the process that called out was not tried, since the three processes would then have seen different events.

**Names of headers (3).** A name is shown only if the program spells it, in its canonical form or in lower case, or if it is one whose value is compared. Any other is `*`.

Later came [the names of routes](words-of-a-program.md) (2), and [the queue, the cause of a failed start (4) and the smaller things](differences-by-chance.md) about the comparison.

## What worked

**TypeScript.** `init`, `npm install` and `npm test` worked as written. Integers of 64 bits, blobs, views of buffers and text with a NUL came back whole.
Five cells took 4,167 writes, each with an `await`, a memo, a timer, a letter and a broadcast, and each followed by a read-only request. Meanwhile:

- other cells' handlers wrote, sent mail and then threw, threw in a callback, called `process.exit`, left a promise rejected, never settled, looped, looped on
  `await`, or killed their process. Each got 500, and left no row, letter or changed memo;
- a release with a migration was rolled out in part and rolled back, a node was killed, and the release was rolled out whole.

No request to the five cells failed. Every write, timer and letter took effect once, and one WebSocket got its 832 messages in order. A read-only route's write was
refused. A preview ran timers and mail. `sluice dev` deployed each save, kept its data, and went on serving through a syntax error and a throw at load.

**The comparison,** in both languages:

| releases | result |
| --- | --- |
| a refactoring, an added field, a cache keyed by caller, a new exporter, a router that names no routes | no difference |
| a dropped field, a lost column, a cleanup timer that deletes too much, a login or an `Admit` that lets anyone in | held, with the right route and path |

`rollout accept`, a stale `--if-release`, `rollout resume`, `--accept` with right, wrong and all routes, `--urgent`, `--dry-run`, a change of a setting, and the
exit codes did as described, each tried in at least one language. Users' values in JSON keys, queries and timers' names were not shown. A value in the text of a real
request's error was in the log, as the manual warns, and was masked in the verdict.

Handlers and tasks sent unique ids to a mock service and to a file, also over a connection and a descriptor that were opened at the start. No id arrived twice, among
2,677 calls, 423 lines on the connection and 2,736 lines in files, so no rehearsed write or task reached them.
