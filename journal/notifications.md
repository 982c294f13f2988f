# Notifications that outlive their leader

## The problem

Nobody was told of a rollout. A release could wait at a manual stage, or stand condemned, until somebody happened to look.

## Where a notice is saved

| option | outcome |
| --- | --- |
| Send the fleet's events, with a cursor | Rejected. Events are saved a moment after the change, so a leader that dies in between loses the verdict's. A new leader does not tell of it again. |
| A new leader compares the record with what was last sent | Rejected. Whatever began and ended in between is lost, such as a pause, or a verdict that was overruled. |
| The whole queue in the fleet's record | Rejected. Every step rewrites that record, so a dead receiver would make each step larger. Each delivery would be a swap that overtakes a planned step. |
| **The notice is added in the swap that it tells of, and then copied to an outbox** | Kept. The next swap that happens anyway drops what the outbox has saved. |

Only the last was built. Notices come from the function that words the events, applied to the record before and after the swap. Two kinds of hold showed only in the plan: a wait for promotion, and a wait for evidence.
The record now has them, if the fleet has receivers. Each gate is told once at a stop, so a monitor that flaps floods no channel. A wait for evidence must last 10 s, or every change of leader would be news.

A new leader swaps the outbox once before it trusts what it has read. Without that, the old leader could still copy a notice there and drop it from the fleet's record, and the new one would see it in neither.

An `end` came only once the old nodes were gone. If the next release was made before that, the history called the first one completed, and no message did. [An audit](audit-of-0.6.0.md) saw that once, after a host was killed.
The swap that makes the next release now adds that `end`. Sending every `end` as the last cell arrives was the rival, but then `deploy --wait` and the message would mean different moments.

## What a message may have

- No cell's name, and nothing that a cell has logged. A purge cannot reach a chat.
- Slack's three escapes, with `mrkdwn` off, and no line break. A deploy's message can then neither call a channel nor pass for a second message.
- The signature uses the feed's key. The feed's reader refuses a notice, since that has no cell, so one cannot be replayed as entries.
- A Slack URL is a credential. The outbox has its hash, events name only its host, a viewer sees only the host, and a preview does not inherit it.

## Limits

A receiver that refuses one message for good gets none after it, until its URL is changed or removed. Skipping on a 4xx would break "at least once" for a receiver that is only misconfigured for an hour.
A URL that takes another's place in the list gets what waited, so mending a typing mistake loses nothing.

In the simulation, a receiver that is down through three changes of leader then gets all six notices of three releases, in order. A receiver that hangs adds under a second to a rollout and its notice to another receiver.
