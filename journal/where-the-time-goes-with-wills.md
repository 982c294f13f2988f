# Where a full-size rollout's time goes, with wills and paced steps

## The question

On one quiet machine, [wills](wills.md) and [paced steps](paced-steps.md) took a rollout of 180 nodes from 23.8 s to 17.7, and a rollback from 4.1 s to 2.3. Do they, and [the rehearsal of the past](rehearsing-the-past.md), hold at full size?
Do the rollout and the rollback count there, and what is the next bottleneck?

One machine cannot say. It carries a tenth of the traffic, its nodes have a hundredth of the cells, and its hosts share their cores, so none is ever idle enough to end a rehearsal early.
So this takes `quillwell`'s 37 machines, first for this build and then for 4eee515e.
