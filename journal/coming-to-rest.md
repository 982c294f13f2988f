# Checking that a fleet comes to rest

## Problem

The simulation checked that a fleet reaches its release and its size once the faults end, and stopped there. A fleet that then went on starting nodes or moving cells would have passed.
Only `Sick` looked further, and only at starts. No seeded scenario had a load, though [a real fleet had failed to settle](check-of-operating.md) under overload, splits and faults.

## The check

`Controlled`, `Refusing` and `Relayed` now end with 75 s in which no node starts or stops, and no range changes hands. That spell must begin within three minutes.

`Loaded` is new. Its fleet scales by itself, under an even load and up to six hot cells, which are neighbours or strewn. The load changes while faults strike. Then it stays as it is, and the spell must begin within six minutes.

Two mutants show that the check works. With too little room left by a shrink, the fleet started 35 nodes in six minutes. With spreading that need not improve anything, it started 3,558.

## Result

It found nothing in the product, which agrees with [the mend of hot ranges](hot-ranges.md). Its load is a model: a cell costs the same wherever it runs, and copying costs nothing.

Fresh seeds from 83300000, 83400000, 83500000 and 83600000 on made 4,003 runs, on four successive builds: 564 of `Loaded`, and about 246 of each other scenario. The first 808 were without this check.
One failed, seed 83400043 of `Compared`. A release was not compared with one whose only node got its cells during the comparison.

**Cost.** Eight seeds of `Controlled` took 10.3 s of processor time in place of 7.8 s, in one run on a busy machine.
