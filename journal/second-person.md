# Freezes and a second person

## The problem

Played as a team's release engineer, Sluice could not say who may ship. Nothing stopped a release during a sale. The author of a release that
waited for its differences could accept them, or deploy again with `--urgent`. Any deployer could lift another deployer's pause.

The hard part is the number of ways. `deploy`, `env`, `secret`, `apply` and `rollback` all make releases. `accept`, `promote`, `resume --force`,
five flags and a changed fleet file all let one pass, and the dashboard sends some of the same orders.

## One check, on the change of the record

Every operator's order ends in one compare-and-swap of the fleet's record. [`Fleet.Permit`](../internal/protocol/fleet/permit.go) runs inside it, and sees the record
before and after. It asks whether there is a new release, whether fewer differences are open, whether a verdict has gone and whether a rule is weaker.
It does not ask which order that was. The flags are the exception: they are read from the order, since a queued deploy makes no release yet.

A check in each handler was the other option, and was not built. It has to be remembered for each new order, and it races with a freeze that arrives meanwhile.
A repeat of an order that was applied finds its receipt first, so a retried job still waits for its release during a freeze.

## Rules that were too weak

Each first rule below was dropped on paper, for the sequence beside it. The tests in `admin/policy_test.go` and `fleet/permit_test.go` play those sequences.

| first rule | how one person gets round it | the rule now |
| --- | --- | --- |
| The author is whoever made the release. | A colleague changes a setting, or deploys the same program, and so becomes the author. | Everyone is an author whose program or settings in it have yet to reach every cell. |
| A person is a token. | An admin makes a second token, or two. | A token counts as the admin who made it. Only root's tokens are people. |
| The author cannot weaken `rollout`. | Weaken it first, while the newest release is somebody else's, and deploy afterwards. | Only an admin may, who could also end the policy. |
| A list of the keys that weaken. | Any key that is added later. | A change is weaker unless it is known not to be. |
| The author cannot lift a pause. | Roll back, which ended the pause, and deploy again. Or lift a pause before deploying. | A pause belongs to whoever gave it, and outlasts a rollback, as an admin's does. |
| `--force` is no acceptance. | Deploy the condemned program again with it. | It is only for what somebody else released. |
| Every rollback passes a freeze. | Deploy, supersede that, and later "roll back" to it. | The target must have passed its canary. The default target always has. |
| An accepted report counts for good. | A report names routes and paths, and no program, so it fits a later bug in the same field. | It counts for seven days. |
| Only a cell that leaves a staged group weakens it. | Put 256 customers into the group, or list another group before the manual one. | The staged groups, their order and their cells must stay as they are. |
| Any deployer ends a hold. | End a colleague's hold, shorten it, or take the cell out of the group. | A hold belongs to whoever gave it, as a pause does. |

The last two rows are a tester's (a model), who also found one rule too strong. Nobody could use `--urgent`, so under the manual's own set-up a hotfix baked for a day.
As with `--force`, somebody who is no author may now release the newest program and settings again with it.

## What it does not do

- Root makes people, and an admin can end the policy. Both show in the events. Treating root's tokens as root would leave a cluster with one person.
- A deployer's program runs unconfined, so the policy keeps a team to its process, and is no defence against a hostile member.
- Sluice sees tokens, not commits. If a job deploys, then the job is the author, and the person who wrote the change may accept it.
- A freeze leaves a rollout that has begun alone. Stopping it would leave a fleet on two releases for the whole freeze, and `rollout pause` exists.
- Without the policy a deployer can still lift another's pause, as scripts for 0.5.0 expect.
