# Simulating the real code

## Problem

The dangerous cases need three or four rare things at once: a lost reply, a pause, a second fencer, a trim.
Tests on real processes reach a few a minute. A separate model would not test the code.

## Options

| option | result |
| --- | --- |
| Write the engine as a state machine without goroutines | not tried: every store call would become a state, and the code would be much longer |
| Ordinary goroutines on `testing/synctest`'s fake clock, with one random source | not tried: the order of draws would follow the scheduler |
| **One event at a time, and each choice a hash of the seed and its subject** | built (3aacf63): about 8,500 events in 0.13 s a seed |

`synctest.Wait` is used only to know that everything woken by an event has blocked again.

## Two drivers

With the real controller, the engine sees sensible orders, and rare races stay rare. So a second scenario
gives any order at any time: fence a healthy node twice at once, split during a handoff, hand off to a dead node. The
promises must not depend on good planning. That driver kills most mutants within three seeds.

The oracle rebuilds a cell from the store at the instant that each answer leaves. Comparing answers alone would
find a lost write only if a crash happened to follow.

## What it found

- A lease granted to a node that never opened its log (3aacf63).
- A handoff call that failed but went on at the node let the next step be claimed on reports from before the
  step's end (seeds 289 and 336 at faa2d5f).
- A fencer that listed a stray seal in a deleted log, and then read a late append in its place, reported damage. Two of
  about 22,000 seeds showed it (1092148 and 1110243 at bf31019). It now lists again.

## Mutants

Safeguards are removed with `go test -overlay`, so the product has no switches for it. At first 21 of 23 were
found. The other two showed gaps in the simulation, not spare safeguards (8a37ce7):

- Without a stalled fencer's recheck nothing is lost, but a healthy log is reported as damaged. False alarms
  are now violations.
- Misusing a quiet time needs a node that cannot hear of its seal. Fences now often come with that cut. It
  still takes well over a thousand seeds, so it also has a scripted test.

## Replay is not perfect

| version | seeds that ran differently the second time |
| --- | --- |
| first | 47 of 60, nearly all because the digest depended on the order of equal timers |
| digest of event names | 10 of 120 |
| `select`s that prefer a cancelled context; ties broken by name | 6 of 240 |
| with the real controller | 6 of 144 pairs of runs, all with the controller |
| the same, with Go's preemption patched out | 4 of 150 |

The guess that preemption caused the rest was wrong. In the traces that were examined, runs part when
goroutines that one event woke run in another order, as the children of a cancelled context do. Patching
the runtime's randomness ties a test to one Go version, so the seeds run on Go as it is: replay a failing seed a few times.

For a while the replay test gave each seed eight tries. That would also have passed a real source of chance in Sluice,
such as a choice by map order. So that one test builds with Go's own choices edited out, and again demands an exact
replay at once. Of 200 seeds, 3 differed on plain Go and none with the edits, which confirms the cause.

The longest run so far, at 632df55, was 100,320 seeds and 37.6 million answers, and found nothing.
