# Where a full-size rollout's time goes

## The question

Before anything is made faster: in a rollout of 4eee515e at full size, how far is each phase from its limit, when do half, nine tenths and all of the hosts finish it,
what do the machines do meanwhile, and why are the last ones last?

One machine cannot say. It carries a tenth of `quillwell`'s traffic, has no network, and has no slower machine to wait for. So this takes `quillwell`'s 37 machines, for three rollouts and a rollback.
