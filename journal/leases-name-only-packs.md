# A lease never points into another node's log

## Problem

When a range changes hands, its newest commits are only in the old holder's log. The first design had the new
lease name that stretch of log. Then a retired node's log must outlive it until every taker has checkpointed,
a range that moves twice names two logs, and trimming needs to know about other nodes' leases.

## Choice

Whoever changes the holder first writes the tail as a pack, and the same swap names the pack and the new
holder (05baf23). A lease is then always its packs, plus its own holder's log. Handoff and recovery share
that step (`Engine.grant`), and a dead node's log can be deleted as soon as its leases have moved.

The price is one more request for each dirty range. It costs no time in a handoff: the pack is uploaded
while the last commits are being saved, and only the swap waits for them. A rollout of `one-machine` caused
1,067 store requests: 512 packs, 512 swaps and the controller's few. The alternative was not built.

Recovery is run by a node of the fleet, not by the controller. The controller then never parses a log or a
pack, which a preview's code could have written.

## Fencing, as built

- **The end of a log is found by listing it.** A seal is shorter than any batch, so one listing shows both.
  Reading slot after slot would cost a round trip each, and would take a lost slot for the end. With a
  listing, a hole is an unreadable slot, and only the ranges whose checkpoints are older than it refuse.
- **A busy node wins a race for the next slot.** It appends once a round trip, and a fencer needs two to look
  and try. So a fencer that loses places seals on the next 8, then 64 slots at once. The first one counts.
- **The wait for the read lease starts at suspicion.** Detecting silence, then fencing, then waiting 3.1 s
  cannot meet 5 s. The controller watches a suspect's log and tells the fencer how long it has stood still.
  That counts only if the seal lands where the watch ended.

## What failed

- The simulation's first 60 seeds found that a recovery could grant a range to a node that had died before
  opening its log. A lease that names a node without a record looks like lost data, so the range refused for
  good. Recovery now asks each taker first (3aacf63).
- Any reader finished a split by creating whichever half was missing. So a half whose lease the store had lost came back as it
  was at the split, and `TestALostHalfOfASplitIsNotMadeAfresh` read an empty cell from it. The parent now records that both
  halves were made, before either changes (eb8d8a6). That costs a split one more swap, during which the range still serves.
- Each timed-out attempt doubled the next one's patience, so that large uploads would finish. After packets to
  the store had been dropped for 8 s, a node stayed silent for 14 s, and was fenced although the store was
  back. Appends are now sent afresh every second (b1c73a4).
