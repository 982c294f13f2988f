# R15: A generous `nodes.max` made rollouts give up healthy nodes

**Found by** an independent reviewer (a model).

**How it showed.** With `nodes: {min: 2, max: 1024}` a plain rollout took over a minute, gave up nodes and failed requests.

**Cause.** A fleet began with 64 ranges for each of `nodes.max`, so each node had 32,768. A step moves them all under fixed limits of time.

**Fix.** A fleet begins with ranges for 16 times `nodes.min` at most, so about 1,024 on a node. They split if it grows further.

**What remains:** ranges never merge. A fleet that was made so before, or that has shrunk to a hundredth of its size, still has too many on each node. A backup restored into a new fleet is the way out.

**Tests:** `TestASmallFleetBeginsWithFewRangesWhateverItsMaximum`.
