# Apps in TypeScript run in guests

## The problem

People who build editors and agents write them in TypeScript, and could not use Sluice at all. Earlier prototypes had settled where such code runs: in a process
of Node.js, with SQLite and the transaction left in the Go node. An engine inside the node had no web APIs, and workerd could not be given synchronous SQL.
What was left was how a release carries such an app, who starts its processes, and what its API is. [Stalls](guests-that-stall.md) and [the cost](cost-of-typescript.md) have entries of their own.

Only the chosen designs were built. The others were set aside by reasoning.

## Releases and processes

| question | chosen | the other way, and why not |
| --- | --- | --- |
| What is the node of a bundle? | The supervisor's own executable | One inside each bundle, which would pin its version as a Go app's is. But someone who deploys from a Mac has no Linux build of Sluice. |
| Who starts guests? | The supervisor, asked over the socket that previews use for connections | The node, which needs no supervisor. But a confined node can start no process, so there would be two mechanisms. |
| How does a node end a guest? | It closes a pipe, whose other end has `O_ASYNC` and `F_SETSIG` of `SIGKILL` | A signal, which a confined node may not send. A request to the supervisor, which may be down. `PR_SET_PDEATHSIG`, which ties a guest to its supervisor and not its node. A guest's own check for the end of its input, which a loop never reaches. |
| How does a node measure a guest? | The supervisor opens its files in `/proc`, and passes them on | A confined node cannot open them. |
| Where does a restarted supervisor get a guest's secrets? | From the node's `/proc/PID/environ` | Its record of the node, which is on disk and must have none. |
| How does `npm install` find the package? | `init` packs it from source that the command embeds, and `package.json` names the archive | A registry, where Sluice has no entry. A folder, which npm links and does not copy. |

A confined guest could undo its end of that pipe, so the supervisor also kills those, and ties them to itself.
Node.js 20, 24 and 26 ran confined with one more system call, `ioctl(FIONBIO)`. Guests were also given a larger stack, room for compiled code, and the `lib` beside their `bin`, without a trial of each.

## The API

- **The cell is an argument, and not ambient.** `AsyncLocalStorage` would allow one `db` for a whole module. But a queue or a batcher runs one request's
  callback in another's context, and that would write to the wrong cell with no error.
- **A task is a listed function with a cloned input, and not a closure as in Go.** A closure has to run in the process that made it. Any handler's loop or crash would then lose
  that process's tasks, a leaking process could not be replaced until its tasks had ended, and the node would have to say when an undone closure can be freed.
- **An integer is a `number` where that is exact, and otherwise a `bigint`.** Always a `bigint` breaks `JSON.stringify` and Drizzle's columns. Always a `number` is silently wrong.
- **`sql.exec` and `transactionSync` have the shape that one of Drizzle's drivers expects,** so no adapter is needed. Its driver for proxies sends `BEGIN`, which a cell refuses.
- **Statements skip `database/sql`.** That makes a `time.Time` of a `DATETIME` column and a `bool` of a `BOOLEAN` one, so a guest would not get back what it had stored.
- **A memo lives in one guest at a time.** The seam offers a token under which a runtime may keep values, and the token outlasts commits. With two guests, the first
  one's copy would be stale once the second had changed its own. So the cell's memory holds a stand-in that names the guest. An event waits up to 50 ms for that guest, and otherwise loads anew in another.

## Values

An independent tester (a model) found that the `number` 2^53 + 2 was bound as a real. Trying the whole kind found three more silent changes.

| value | was | is | why |
| --- | --- | --- | --- |
| a whole `number` from 2^53 to 2^63 | a real, so `? + 1` lost the 1 | an integer | That is exactly its value. Refusing it would also refuse a measurement such as 1e18. |
| a lone surrogate | U+FFFD, so two keys could become one | refused | SQLite could hold its three bytes, but a Go release could not read those as text. |
| stored text that is not UTF-8 | U+FFFD, which a handler might write back | refused | Returning bytes would give a column two types. |
| a NUL in a statement | the end of the statement, in Go too, so a `DELETE` lost its `WHERE` | refused | |
| `-0` | the integer 0 | the same | `Math.round(-0.2)` is meant as a count, and as a real it would be stored in a text column with a fraction. |

## A preview's calls

A confined guest can make no socket, and its node gets each from the supervisor as a descriptor. Only the last option was built.

| option | why not |
| --- | --- |
| Pass the descriptor on to the guest | A confined node may not send one, and Node.js takes them only on its own channel between processes. |
| Have the supervisor answer the guest's `connect`, as for a sealed process | The list has names, and that call has only an address. |
| Have the node make HTTP requests for the guest | A database's driver needs TCP. |
| **Pass the bytes through the node** | The sandbox and the rules stay as they are. Each 32 KiB costs a round trip on a pipe, which a preview can afford. |

Handing Node.js's TLS a connected `Socket` without a descriptor hung, since TLS waited for it to connect. It gets a plain stream.

## What was found on the way

- A stack overflow can strike between a call's write and the reading of its reply. The next call, perhaps another cell's, would get that reply. The client now ends its process in that case. This was found by reading.
- `return fetch(url)` would have sent a decompressed body under `Content-Encoding: gzip`. This too was found by reading.
- Node's `Buffer` pool is shared, so `payload.buffer` would have shown other cells' bytes. What the app gets has a buffer of its own.
- A program is verified before each use, but a guest starts from an unpacked script, hours later. That is now verified too.

## Evidence

The random faults passed on the notes app's twin, and the stories of restores and backups on the bank's, each in its short form and at its first run.

The mixed app and the audit's ledger have twins too, and `-typescript` runs the unchanged tests on those. CI runs one test of each, for about 100 s together, since the rest would repeat what Go's runs show of the node.

| on the twin | result |
| --- | --- |
| random faults on mixed work | passed 6 times of 6 |
| mixed work through rollouts and restores | passed |
| reads on snapshots through faults, purges, and each fault of the catalogue | All three failed alike: a node's demand that the leader prove its store reached the operator of an import as a final error. That has nothing to do with TypeScript. The command now tries again, and what had failed then passed. |
| the audit's `TestReleases` and `TestLargeWrites` | passed. `TestWarmCopies` was not run to its end |
| its `TestPromises` and `TestCutsAndOldDisks` | Both failed at first, since the twin left the blobs out of a scan that fails on purpose. With the twin mended, they passed once and six times. |

The audit's second app, for restores, has no twin. The bank's twin covers restores.
