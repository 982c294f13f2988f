# Mutants that outlast a rename

## Problem

A mutant was a file's name and a text in it. The work ahead renames and moves much of the source, so most of the 126 would have broken, and
whoever mended one in passing could make it weaker without anyone seeing. The default test only found the text: an edit that no longer compiled passed it.

## Options

| option | for | against |
| --- | --- | --- |
| Switches in the product, such as `if !mutant.Off("floor")` | nothing to match | test code on the write path, and a way to turn a safeguard off in production |
| A comment and a fixed operator: negate, drop or skip the next statement | names play no part | many mutants are none of these. They reorder two writes, or put one number for another |
| Find the code by its function's name | no comments | functions are renamed too |
| **A comment, and the old text matched by its shape** | any edit, and any rename | a comment in the product for each mutant |

Only the last was built. The match must begin on the line after the comment. Its names may differ if they differ consistently, and the replacement gets the
same changes. Operators, literals and the language's own names must be equal. Of two matches the one with fewer changed names wins, and a tie is an error.

The comments were a cost that turned out useful: they tell a reader which lines are load-bearing.

## What it gained

The planner was then split into seven packages. Four of its mutants had to be pointed again, because their logic changed shape.

The default test now compiles each mutant: 10 s on 32 cores. That is needed, since a name that is only in the replacement cannot follow a rename. It also
found a wrong guess. `o.LeaderEpoch < newest` became a comparison with a field, the pattern matched only the start of that, and the result, `false.epoch`, did not compile.

CI builds and runs a share of the mutants. The share is chosen by a checksum of the source, and not by the date or the history, so that every checkout of it gets the same verdict.
That was not so at first: a mutant's turn came from its place in its list, and three lists were filled from maps. A mutant that had
come to survive then failed a commit only now and then. Turns now go by the mutants' names, so no list's order matters.

## Searches that took minutes

A mutant with no test of its own is found out by running seeds until one fails. How long that takes changes with any change to the product, and one search had come to take 434 s.
So the 95 mutants that searched, but for a few such as those of rehearsals, were run against the quick directed tests. Those found out 62 of them, and a test of `protocol/fleet` found out two more.
Two of the slow ones got new tests: a stalled fencer's recheck, and a giver that answers for a lagging lease. These 66 are now tried on their tests alone.

The other 29 still search. Each of the 14 that begin with the reckless seeds was found out within the first 33.
A recorded seed for each was not tried, since the next change to the product would make it an ordinary one.
The flag `-search` takes no shortcut, and so still checks that the seeds' oracle notices each of the 95.
