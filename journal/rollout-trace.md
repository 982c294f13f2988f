# A rollout traces itself

## Problem

At full size a rollout took 44 s at default settings, of which the settings ask for 15. [The journal](full-size.md) blamed the steps, and nobody had looked:
it was the rehearsal. Every earlier account of [a step](step.md) came from a build with timestamps patched in, on one machine, and the real machines were never traced.

## Where to keep it

| option | why not |
| --- | --- |
| Work it out from the events. | They keep 1,000, and a rollout of 1,000 nodes makes twice that. They say when a step began, and not what it waited for. A leader's last 2 s of them are lost. |
| An object of its own for each fleet. | It needs its own saves, its own fencing against a deposed leader, and its own deletion. |
| Metrics. | They have no single rollout, and no node's name. |
| **In the fleet's record.** | It makes each step's swap larger, so only five traces are kept, each with three steps. |

The runner adds the trace to each save of progress that it was making anyway, after the planner has decided. So it costs no request, is fenced as the
record is, and never causes a save or changes a decision. A new leader goes on from the last save, and calls the gap `untraced`: it cannot know how much of that
was a watch and how much the election. The price is that a rollout which only waits shows its trace as of its last change.

A trace keeps a gate's name and a node's name, and none of the gate's text, which may name a cell that is later purged.

## What is measured, and by whom

- The client measures the upload, with its build, and sends that with the deploy. The controller's clock cannot see the start of it.
- The controller gives the time between two plans to the phase and the first closed gate that the earlier plan found.
- The giver measures the three parts of its handoff, and reports them with its changed ranges. What is left of the order is its travel. No two clocks are compared,
  except the calendars of two leaders.

## What it showed at once

On 37 machines with a round trip of 3 ms, 180 nodes and a 20 ms store, at c77a96e:

| | |
| --- | --- |
| default settings, 29.5 and 28.5 s | rehearsal 5.5 to 5.6 s, canary 10.1, steps 12 |
| outside the steps, with no watch | upload 0.3 to 0.5 s, first start 0.35, canary 0.13, last exit 0.3, the command itself 0.08 |
| the mean step, 64 ms | append 31 to 32, reports 17, order 6 to 6.6, catch-up 3.5, late reports 2 to 3, inherit 2.1, planning 0.8 |

The append had been taken to be about 25 ms, and the order one round trip. Both had a handshake in them, by [the reading that followed](rolling-evidence.md#the-rest-of-a-step).

## What failed

The first version took the giver's times to come after the order's answer. Once reports came with the answer, half came before it and were dropped, and the
simulation's appends seemed to take 11 ms on a 20 ms store.
