# A thousand nodes

## The questions

1. Do 1,000 real nodes fit on one machine of 32 cores, and do a rollout and a rollback count there? If not, which process runs out first?

A first try shared its machine with eight compilers. The first deploy took 76 s, the load passed 400, and the rollout had not begun to move after five minutes. That says nothing of Sluice alone, so the run takes one machine that does nothing else.
