# A leader that has lost the store

After `apply` had exited 0, `deploy` exited 2 with "there is no fleet named…". The old leader had been cut from the store and replaced.
It still answered, since hosts had lately accepted its epoch, and the command asked whichever controller was first to say that it led.

Such a leader cannot tell an outage of the store from its own replacement. Three remedies were weighed, and none was timed.

- Answer nothing once the term has lapsed. Then `status` and the dashboard would be gone in an outage, when they are most wanted.
- Stop once a host refuses the epoch. That narrows the gap but leaves it open, since no host need have heard from the successor.
- Chosen: it shows what it knows, and gives no last word. A refusal becomes a 503. A change is acknowledged only once the term is valid
  after it, since a successor may have read the store before it landed. The client prefers a leader whose term is valid.

The cost is that, in an outage of the store, a misspelt name or a revoked token is tried again until the client's patience ends.

## A revoked token at a leader that wakes

The audit (seed 9201, three minutes, at 526524e) saw `status` succeed with a token that had been revoked. The leader had been paused for six seconds, and the
command came a second after it woke, while the store was slow. So its successor had most likely revoked the token, and it answered from its own copy. "It shows what it knows"
had been thought through for refusals, and not for who is let in.

Refusing every token in doubt would shut on-call out of `status` in an outage. A leader in doubt now reads the tokens again before it lets one in, and goes by its copy only
if the store does not answer in 3 s. After such a failure no call waits for 10 s. A replaced leader whose store is away or that slow can still be wrong, which the manual says.
The cost is that, while the store hangs, a command with such a token can take about 4 s longer.

That rest (K3.8) has no fix while tokens must work in an outage. Take a leader and one host that are cut off from everything else. They see the same whether the store is down, or a successor has revoked the token,
so they must give the same answer in both. `TestK3_8AReplacedLeaderWithoutTheStoreLetsARevokedTokenIn` shows it.

## Asking the other controllers

That proof left out whom the leader can still ask. A successor is a controller. So a leader whose term has lapsed now lets a token in, or a preview token, only if each other listed controller says that it follows this very term.
In a plain outage they all do. One that has led since, or has seen another lead, or is silent, gets the token a 503. Root's context file cannot be revoked by a leader, and always works.

| option | why not |
| --- | --- |
| Refuse every token in doubt | On-call would lose `status` in each outage of the store. |
| `token revoke` waits for every controller | A dead controller would keep a stolen token valid. |
| Ask the hosts | One that is cut off together with the leader has heard of no successor. |

**Cost.** Each controller lists the others every 15 s. While the store is away and a listed controller is down too, tokens do not work.

**What no fix reaches.** Cut all listed controllers off together, from the store and from a controller that they have not yet listed, and let that one lead and revoke. They see just what they see in a plain outage, in which tokens must work.
`TestALeaderWithoutTheStoreLetsATokenInOnlyWhileEveryStandbyFollowsIt` replaces the test of the known issue.

**A second reader** (a model) found that the proof covered less than the code left open. A leader that had lost only the store never listed a new controller, even one that could reach it.
That is just what an operator starts when the only controller has lost the store. Each controller now greets the others after each listing, and they ask it too: `TestALeaderWithoutTheStoreLearnsOfANewControllerThatCanReachIt`. For the rest, the proof holds.

**A command could miss the reason every time.** In one full run, `TestALeaderWithoutTheStoreLetsATokenInOnlyWhileEveryStandbyFollowsIt` saw only timeouts for two minutes. By reading, a leader in doubt waits 3 s for the store every 10 s,
and a command's probe waits 2 s. Two such probes stretch that cycle to 15 s, which divides the command's patience of 30 s. So commands in a row all gave up inside a wait. A command that gives up on a timeout now also says what the leader last told it. The test is unchanged.
