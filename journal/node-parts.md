# The node's parts

## Problem

`Node` had 150 methods and 45 fields, in a package of 90 files. Any of them could reach any other, and did:

- `Call` had a field or a flag for each feature, and the end of a transaction called sockets, mail, tasks, purges and shrinking by name.
- A rehearsal ran the app on a second `Node`, most of whose fields were nil. `sluice.Rehearsing` was `Engine == nil`. A new feature that touched such a
  field would have panicked only in a rehearsal, and one that was given the live node's field would have leaked from it.
- Timers, mail, migrations and restores entered a cell by the same call as a request, and nothing said which was which. A scheduler had nothing to go by.
- All tests were in one package, and most ran one at a time.

## How features take part in a transaction

| option | for | against |
| --- | --- | --- |
| A registry: each feature adds its hooks and gets a slot | a new feature changes no other file | the order matters, since a deletion must come first and the wake time after the timers of mail and tasks. It would be hidden in the order of registering |
| Fields on the call, as before, behind methods | the least change | the kernel would still import each feature's types |
| **Two small interfaces, which the assembly implements by hand** | the order is twenty lines that can be read | the assembly names every feature, which is its job |

Only the last was built. What a feature knows of one call is a value of its own type, which the call keeps in a short list and finds by that type. The first three
need no allocation for the list, and a flag is a type of size zero. Context values were rejected: a context cannot be added to from inside the app's call.

## What the copy kernel is

The first idea was one interface with `Commit` in it, and a copy that commits to nowhere. Jobs are generic in their results, and Go has no generic methods, so each
would have been boxed. Worse, a copy could then have been given to a carrier or a pump, and only its behaviour would have kept the mail in.

So the interface has only what a call needs: to complain, to give evidence, and to ask whether it may run. `Commit` takes the live kernel's own type. Each feature was cut in
two, a half that runs inside a transaction and a half that acts after its commit, and a trial is given only fresh first halves. That a rehearsal sends nothing is now a
matter of types.

A copy returns what a transaction changed, and applies it only when told. So a rehearsal that compares writes can run two releases on equal copies, and read both results.

## One way into a cell

`Scheduler.Enter` takes a class, and so does every function that leads to it. The class is an argument and not a field of the job, because a field can be forgotten, and
its zero value would have meant a request. The linter forbids the engine's `Begin` outside the kernel.

A transaction changes goroutine in one place, `supervise`. All above it runs on the caller's, so running a request where it was read is a change to that function and to the link.

## How it was moved

Three other changes to the package were under way. A script that knew the types moved each declaration, rewrote its uses and exported what crossed a line. The
seams were then written by hand on top of its output. Running the script again on a later commit, and merging the two outputs, carried those changes over. The kernel could not
be taken out first by itself, because that alone touches every file.

All 380 tests, fuzz targets and benchmarks were kept. Most start a whole node, so their harness became the package `nodetest`, and they are external tests of the package that they are about.

## Result

`Node` has 18 methods, and the live kernel 22. Allocations for one attempt, over 1,500 on one cell with the store in memory. They include the engine's and the caller's:

| request | before | after |
| --- | --- | --- |
| a read | 70.7 | 68.6 |
| a write | 155.8 | 153.8 |
| a write with a key | 185.0 | 183.0 |
| a read with `App.Admit` | 91.5 | 89.5 |
| one that calls `sluice.Go` | 155.7 | 155.8 |
| one that accepts a socket and then refuses it | 189.8 | 186.8 |

The first version had one more than before for every request, and five more for a task. A closure that had stayed on the stack went to the heap once its method was
deferred from another package. Besides mending that, a transaction's view, alarm and meter now share one allocation.

Two things happen at a slightly different moment, on purpose. An overwrite voids its cell's mail receipts just before its commit, and not while it is being prepared. Both are
in the cell's turn. The answer to a socket's closing gets its release number inside the transaction, as all others do.

## What is still weak

`rehearsal` has 2,350 lines, and its holder's and successor's sides could be two packages. `Node` shows its parts as fields, because `nodetest` needs them. The store for purges and the
relay are set after the node is made.
