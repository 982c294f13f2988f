# Orders that take effect once

## The problem

Four things went wrong on the dashboard, and each was reproduced in Chromium before anything was changed.

| what the operator did | what happened | why |
| --- | --- | --- |
| Tapped Pause twice on a phone, 450 ms apart | The release was paused, and promoted. | The buttons stood below the reason. A shorter reason pulled Promote up under the finger. The guard knew only the browser's double click. |
| Pressed Pause as the leader froze | Nothing, and no word of it. | The page left for the next controller, and the order stayed behind. |
| Pressed Promote while the store was away | "Could not promote". It happened later, with no event. | Every failure counted as a refusal. The event was a second write, after the change. |
| Chose another fleet on a slow link, and pressed Pause | The former fleet was paused. | It stayed on the page until the next had loaded. |

Scripts had the same faults. A request id made one run of a command take effect once, but a script that retries starts a new run.

## An order's event

| option | why not |
| --- | --- |
| Save the event first, as commands on cells do | A refused order would have an event, and the event could not name the release that was made. It also puts a second write before every change. |
| Save it afterwards, and have the client try until that works | This was the old way. The client and the leader can both be gone by then. |
| **Put it in the order's receipt, in the same swap as the change** | Kept. |

Any leader copies the receipts' events that the fleet's events lack. An event is known by its caller, request id and time. The id
alone would not do, since a caller chooses it and could hide an order by using an old one again. Two cases needed care. An event that
has been trimmed must not come back, and a deposed leader's save may land after its successor has made a copy.

The record keeps 32 receipts. An event is therefore lost only if 32 more changes succeed while no save of the events does, and the
leader then dies. A controller of protocol 3 drops the field, so the answer still waits up to 2 s for the copy.

Drains and tokens are in records of their own, with no receipts. They are checked, then recorded, and then changed. Such an event can
tell of a change that never landed, which is the lesser fault.

The test cuts off `meta/events/`, gives a promotion, a drain and a token, and kills the commands and the leader. Before, all three
took effect with no event.

## An outcome that is not known

Reading the status back proves nothing: the swap may still land, and somebody else may have paused. So the page sends the same
request again until it is answered. It keeps the order in the tab's storage, and takes it along in the link to the next controller.
An order is taken from a link only together with that link's token, so nobody can plant one.

Sending for ever would let a laptop that wakes up resume a rollout that somebody has paused since. After a minute the page calls
`/v1/withdraw`, which gives the request a receipt if it has none. Either the order or the withdrawal wins the swap, and the answer
says which.

## A second tap

A longer limit for double clicks would only have moved the fault. Three rules replace it. Nothing that an order changes lies above
the buttons, so notices are at the bottom, and on a phone the title is below the buttons. All buttons are off for a second after a
press, and while its order is open. Promote and a dialog's button are also off for a second after they appear or change their meaning.
Pause is not held in that way, because a rollout changes the page all the time, and Pause is wanted at once.

A question before each promotion was rejected without a trial: its button can land under the finger just as well.

## Commands that are run again

Each of these was seen on a real cluster.

| command | the second run did this | now |
| --- | --- | --- |
| `deploy` after a timeout | It superseded its own rollout, and ended an operator's pause. | It joins the rollout. |
| `env set`, `apply` after a timeout | It exited 0 while no cell had the setting. | It waits for the release. |
| `secret set` | It made a release each time, because each sealing has a new nonce. | An equal value keeps its sealed form. By reading, a new form also escaped a verdict on the same value. |
| `env unset`, `secret unset` | It exited 2. | It succeeds if a release in the history had the name. |
| `rollout promote` | It passed the next manual stage. | Only the first needs no `--stage`. |
| `rollout resume --force` | It overruled the next verdict. | Only the first needs no `--verdict`. |

For `promote`, a window of ten minutes after the last promotion was the other choice. It would break fewer scripts, but those only
on the days when a stage is quick.

A deploy that has finished cannot be told from a wish to restart the fleet, and a second `cell delete` cannot be told from a wish to
delete what has been written since. Only the caller knows, so these take `--key`. The key is combined with the program, the file or
the cell, so that a job can use one key throughout and no different change is ever taken for a repeat. For a deploy, [that was not enough](bug-retried-deploy-brings-old-commit-back.md). Keyed deletions and imports have
paths of their own, because an older controller or node would ignore a field and do it twice.

Removing a token, a preview or a fleet again, and creating a token again, are refused and change nothing. That was left as it is.

## The rest of the page

- At 550 ms of latency it said that the controller did not answer. One refresh was three round trips in a row, under one timer of
  1.5 s. It is now one round trip, each answer restarts the timer, and the timer grows with the last round trip.
- A new tab asks the open ones for their link. `localStorage` would have been less code, but keeps the token on disk after the last
  tab has closed.
- The table of releases lost 79 px at a width of 1280, and 370 px on a phone. Below 720 px of its own width, its figures now go under the cause.
- A verdict gives the command for the release's logs, and does not show them. A link is pasted into chats, and logs can hold users' data.
- The cells with a replaced release's writes are counted only when a rollback or a restore begins or ends, since a count reads the history.
