# R15: A generous `nodes.max` made rollouts give up healthy nodes

**Found by** an independent reviewer (a model).

**How it showed.** With `nodes: {min: 2, max: 1024}` a plain rollout took over a minute, gave up nodes and failed requests.

**Cause.** A fleet began with 64 ranges for each of `nodes.max`, so each node had 32,768. A step moves them all under fixed limits of time.

**Fix.** A fleet begins with ranges for 16 times `nodes.min` at most, so about 1,024 on a node. They split if it grows further.

**A fleet that has shrunk** still has that many on each node, since ranges never merge. Its step took under 2 s. What failed requests came after it:

| cause | fix | the script then |
| --- | --- | --- |
| After 2 s an heir moves each lease that its giver has not, and it began all 32,768 at once. Its log stood still behind them, and it was given up. | It moves 256 at a time. | No request failed. One heir fell silent for a moment. |
| Each lease that reached the heir had it go through all its ranges, to warm them. | Only a range that it has gained does. | No heir fell silent. Both givers were given up. |
| The giver's gaps between leases came to 41 s, and an emptied node has 10 s to exit. | The gaps come to 3 s at most. | It passed, in two runs of two. |
| With 65,536 ranges on one node, the heir could not take them in within 1 s, and requests waited for the leases. The rollout took 20 s. | It gets 0.1 ms for each range, if that is more. | The step took 3 s. |

**Cost.** An heir that must move over 256 leases itself takes several round trips for that.

**On a busy machine** the script still failed. A checker (a model) saw two nodes given up, and in a later run the first deploy had not ended after 115 s. A trace on three shared cores showed two more fixed limits:

| cause | fix |
| --- | --- |
| The store took over 10 s for all the leases, and an emptied node has 10 s to exit. | A node reports how many leases it has yet to move. Its 10 s begin again whenever that has fallen. |
| An order to take 32,768 ranges was given up after 5 s, and went on. The leader then read all their leases again, and ordered more. | An order gets its 5 s once more for each 2,048 ranges. |

**What remains.** Ranges never merge, each costs several calls to the store, and a node sorts them all for each report. On three cores of a machine with a load of 150, the first deploy still took 141 s, and a step 35.
No node was given up in the minute that was watched. So the test in `test/known` stays.

**Tests:** `TestASmallFleetBeginsWithFewRangesWhateverItsMaximum`, transcript 106, `TestAnEmptiedNodeIsNotGivenUpWhileItMovesItsLeases` and `TestAnOrderForVeryManyRangesIsGivenTheTimeThatItNeeds`.
