# Did that deploy make things worse?

## The problem

A tester (a model) found that the dashboard could not show a rise in waits by half (PAGE1). The old release's row went blank with its last node. Waits were in buckets that double.
One spike flattened the plot, and a new leader forgot all. A release showed no errors while its users got 503 (PAGE3), because the table counted only handlers.

## What is counted, and where

| option | outcome |
| --- | --- |
| Finer buckets in the nodes' evidence | Rejected. Every report would grow, the judge rests on those buckets, and a node sees neither the network nor the time before it reads a request. |
| Everything at the gateways | Rejected. They do not see a socket's message fail, so a fleet that only has sockets would have empty plots. |
| **Nodes count what they answered. Gateways count waits and refusals, by release** | Kept. A refusal by a node that a gateway retried with success is no failure, and a dead node cannot count its users' 503s. |

Waits go into 16 buckets for each doubling, so a quantile is at most 4.5% too high. Each release has one total for its life, kept as long as it is in the history. The leader saves the totals and the last hour in one record,
at most every 10 s and only after traffic. A change of leader costs those seconds and the election.

The page calls a wait worse if it rose by a fifth and by 1 ms, with ten or more waits above the quantile. It calls a share worse if it rose by half and by three standard errors.
With fewer than 100 requests it says so. These bounds are judgement, and were not tuned on data. Nothing is decided by them.

Two limits remain. Whole lives are compared, so a quiet night can flatter a release. The plots show both releases at the same time for that.
And a request that a node refuses after its handler has run, as at `limits.sockets`, counts twice among the requests: 20 refusals in 221 read as 20 in 241. It counts once among the failures.

## The other faults

- **PAGE2.** A standby offered a button to the leader that it could not reach. The button was meant for a certificate that the browser had yet to accept. It led to the browser's error page, which lost the link and the open order.
  The page now leaves only for an address that has just answered. The certificate gets a link in a new tab. The tests had missed it, since their dead leader still accepted connections and they only looked for the button.
- **PAGE3.** Sluice logs its own 4xx at the level INFO, and "Only errors" went by the level. Raising the level would page people for clients' mistakes, so the filter knows the two messages.
- **PAGE4.** Every name has a node, and a viewer may not read cells. So Find says where requests go, and that Inspect shows whether the cell exists. It looks again when that node changes, and not every second, because each look is an event.
- **PAGE5.** The dialog has its own copy of the differences that it would accept, as they were when it opened, and a key to their paths and kinds.
