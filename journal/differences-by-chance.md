# What can hold a sound release on a slow machine

[A difference is certain](comparison-noise.md) once twelve runs show it. That assumes that the runs are independent. Anything that befalls one process once, and lasts, is confirmed
by every repeat. Hundreds of tests deploy with the comparison on, on machines that stall for seconds. So the code was read for such causes. None of these was seen in a real run.

| cause | what it gave | now |
| --- | --- | --- |
| A call for a port's earlier owner reached a sealed process. | It shut the network before `Admit` had its keys. A late holder could also take another set's process for its own. | An address is `HOST:PORT/NAME`, and the supervisor turns any other call away first. |
| The new process alone stalled as it fetched keys, or another holder's first trial cut that short. | `Admit: calls out`, in every run. | The network is shut only between fetches. Each process counts those that it finished, and `Admit` is void if the new one has fewer. |
| The new release's runs take longer, as with a migration, so an exporter's call falls into each. | `calls out`, and its answers were not compared. | The supervisor also counts attempts between calls. If the idle old process made one meanwhile, the call is no difference. |
| The new process stalled for 2 s with goroutines about to end. | `goroutines: left behind` | It looks again after twenty short sleeps. This has no test. |
| Two purges each ended the new process first. | `Process: exits` | The host says when an end was its own doing. |

A Unix socket could not replace the port, since holders call from other hosts. A range of ports of its own would have been one more setting, and would not have parted one set from the next.

Running every difference again in a fresh set would cover all such causes at once. It was not built: it would double the wait of each release that differs on purpose, and lose a
difference whose one sample has since been replaced.

These are left. A value that a process fixes at its start, such as its start time, can differ. A TypeScript guest that is started after the network is shut has no keys. A trial that runs out of time counts as a
failure, but twelve of them take 24 s, which only [a second try](bug-unfinished-comparison-passes.md) has.

## TypeScript's `fetch`

The tester's [app with a retrying queue](first-use-of-typescript-and-the-comparison.md) had never been run again after its mend. It is now `TestARetryingQueueHidesNoDifferenceOfATypeScriptRelease`. Before any further change, each of 12
dry runs found the dropped field, the write that throws and the wrong cache, so the mend had worked. Calls in the background still cost samples: the field was missing in 41 of 43, and in 54 of 61. None found a wrong amount that a handler sent out.

A guest knows whose code is running. So once the network is shut, its `fetch` fails without an attempt, and tells the node only of an event's own calls. The field is then missing in 61 of 61, and the amount is found.
The first plan was for a guest to take its first trial as the sign. A spare guest gets none, and its exporter counts against the same process. So the supervisor makes a folder, which each guest looks for.

## Smaller things

- A sealed process's last words are shown only if it never answered a call, so they cannot have users' data.
- A route of the old release is taken to be renamed if the new one serves at least half as large a share under names that the old one lacks. The gate then does not wait for it.
- The audit had only `compare: report`. Its first run with the default held nothing: the audit's app writes to a file whenever it is rehearsed, and panics if it cannot, so every such trial was void. Its new test has no such file.
