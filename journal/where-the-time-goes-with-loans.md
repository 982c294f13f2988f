# Where a full-size rollout's time goes, with loans

## The question

[Loans](carried-tails.md) cut what four real nodes upload in a rollout from 60 MB to 1. Do a full-size rollout and rollback now count? Has the rest of 5 s in [the last table](where-the-time-goes-with-wills.md) gone, and what is next?
One machine cannot say, since its nodes have short tails and a tenth of the traffic. So this takes `quillwell`'s 37 machines.
