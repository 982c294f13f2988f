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
