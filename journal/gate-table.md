# The gate table is the gate

## The problem

`plan/gate.go` had a table of sixteen gates, which looked like the place where a step is held. Nine rows only showed a condition that was
enforced elsewhere. A review added a gate that never opens, with the scope `theRelease` or `oneStep`: rollouts finished, and the transcripts passed.

Three things went with that. A gate was closed if a string was not empty, as in `r.Verdict+r.promotion+r.pause != ""`. "How many cells may move?" was
answered in eight files, by a budget, a stride, a ramp and their callers. And one type, `view`, had 125 methods, so any of them could read anything.

## What a gate holds

The first idea was to give `choose` a third and fourth `if`, for the two scopes that did nothing. Listing what each condition really held showed
that this was too little. A watch does not hold the step that doubles a canary, but a pause does. A pause does not keep a release at its stop, but a watch
does. A rest for evidence holds steps and the canary's stop, but no stage and no repair. The gates on health also hold a step that has been claimed.

So a scope is a set of the things that the planner does: leave the canary, leave a stage, allow steps, allow the canary's growth, allow repairs, allow rescues,
give a claimed step's orders, consider one step, claim a rollout's step, claim any. Before each, the planner asks the table. The named scopes are unions of those.

| option | why not |
| --- | --- |
| Evaluate the table once, at the end of a plan | Whether a stop is passed decides the allowance, and that decides which nodes start. Both come before any step is known. |
| One table for each kind of input | It has better types, but the order of the status would be in no one place. |
| Let package `rollout` call the table back | It hides the evaluation. The planner now calls `Assess`, `PassStop` and `Allow` in plain sight. |

The cost is that `facts` is filled in as a plan goes on, so a gate on a release must not read the step. Its comment says which scope may read what.

## Typed results

A gate returns a `wait.Reason`, which is nil or a small struct with the facts. Its text is made once, for the status. A verdict is still a string, because the
record saves it as one. A host's refusal became the enum `Objection`, since placement compared its text with "is drained".

A dry run was a release with a negative number, which six places knew. It now has a `DryRunID`. Hosts and nodes still get the negative number: older
ones know nothing else, and it is under every lease's floor, which is what keeps such a node from holding a cell. One file makes and reads it.

## The packages

`health`, `rollout`, `place`, `repair`, `steps`, `rehearse` and `dryrun` each take the diagnosis and a small input, and return a value. Questions that several of them
ask about a node moved to `diagnose`. `view` had 21 methods left. `rollout.Allowance` has all that bounds a move to the newest release.

## How it was checked

The transcripts show only what is printed. So the old planner was also compiled beside the new one, with an overlay, and both planned on every diagnosis of all
transcripts and of 90 seeds. Every field of the decisions was compared, text included: 239,791 plans, and no difference.

`TestEachGateByItselfKeepsAStepFromBeingTaken` closes each gate by its real cause, then removes its row and expects the step back. That second half is what the
old table would have failed. `not_paused` is the one exception, since a pause also retires the successors. `TestAGateThatIsAddedHoldsWhatItsScopeSays` tries
each scope against ten things that a planner does.

| a plan for 1,000 nodes | bytes | allocations |
| --- | --- | --- |
| before | 942,178 | 1,697 |
| after | 873,808 | 1,711 |

Both took 2.2 ms, on a machine that was too busy to show a small difference.

One behaviour changed afterwards, on purpose. A doubt that may become a verdict within seconds used to hold steps, but let a release past a stage. To keep
that, the doubt had to be added between two calls. It now holds the stop too, as its scope says.
