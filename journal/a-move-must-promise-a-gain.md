# A move must promise a gain

## Problem

At full size on contended machines, hosts were emptied eight times in ten minutes. [One was emptied three times in three minutes](where-the-time-goes.md), since other work took 66% of its processors and its median wait was 33 ms against 16.
Each was taken back within about a minute, filled, and named again. One emptying held a rollout for 10.6 s.

This rule had been mended [twice](slow-hosts.md): a symptom was removed, and mildly slow hosts were emptied in turn. Both left a symptom as the reason to move cells. So the rule was replaced.

## The rule

A symptom still names a host, as soon as before. It then gets no new nodes. It is emptied only if a tenth of its requests of the last 3 s, and at least three, waited over 250 ms, in fleets where such waits are at most half as common elsewhere.
The nearest bound of the histogram is 262 ms.

| option | verdict |
| --- | --- |
| A floor under the wait, with no comparison | Two hosts at full size had waits of 262 ms and 1 s while the whole fleet was slow. A move gains nothing then. |
| The rule only for hosts whose processors are taken | A robbed virtual machine shows as late answers too, and 50 ms of distance is no better a reason. |
| The worst fleet's tenth | A fleet with nine requests would move every other's cells. |
| Never empty a host whose users were not measured | Gateways do not time timers and mail, and an idle host's move disturbs nobody. It is emptied if it has had under ten requests in every 3 s of the last 30, unless it only has its processors taken. |

A disk that fails is left whatever users feel. Emptying in turn is deleted, since the hosts that it was for now keep their nodes.

## No flapping

Doubling from 30 s allows five emptyings in ten minutes. And an empty host looks well, having nothing to be slow at. So one that was emptied must be well for 10 minutes, then 40, then 160, up to 12 hours. One that was only named keeps the short probation.

An empty host still comes back early if it is needed, or to make way for one that is slow now. Two hosts could take turns that way, so none is emptied twice in ten minutes, unless its disk fails.

## What it costs

Users of a host that is slow by 200 ms stay on it, and their fleet is `Degraded`, until an operator drains it. So do those of one that loses a tenth of its packets: on real processes it was named, and kept for the two minutes watched.
Its fault test had expected it to be emptied. That now expects the relay to leave it, and then makes it stand still too.

The judge's tests hold each symptom for ten minutes with a median of 66 ms, and no host is emptied. **This has not run at full size.**
