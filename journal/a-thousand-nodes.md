# A thousand nodes

## The questions

1. Do 1,000 real nodes fit on one machine of 32 cores, and do a rollout and a rollback count there? If not, which process runs out first?

A first try shared its machine with eight compilers. The first deploy took 76 s, the load passed 400, and the rollout had not begun to move after five minutes. That says nothing of Sluice alone, so the run takes one machine that does nothing else.

2. One machine ran out of processor time before any cell moved, so it cannot say what 1,000 nodes cost the leader, the gateways and the store. On `quillwell`'s 37 machines, with its cells and traffic: does a rollout of 1,000 nodes count, and which phase grows?
