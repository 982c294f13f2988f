# The old bugs' cases on 0.4.0

**Question.** 0.4.0 redesigns the clock, a release's states, the stored format, the node's seams and the fleet file's numbers. Did that bring an old bug back?

**Method.** An independent tester (a model) ran the scripts that had shown the bugs of 0.2.0 and 0.3.0 against a4b185e0. Each starts real clusters. They ran once each, nine at a time, on a busy machine.
The scripts are not in this repository.

| scripts | passed as they are | failed |
| --- | --- | --- |
| 146 for the bugs of 0.2.0, of which 0.3.0 passed 144 | 143 | 3 |
| 15 for 0.3.0's bugs with inputs and edge cases | 15 | 0 |

No case lost data or gave a wrong answer. The cases of 0.3.0's idle connections, sick hosts and heavy loads were not run.

**The three failures** upgrade a cluster of 0.1.0, and deploy without `--upgrade`, which is now refused on purpose. With that flag added and nothing else changed, all three pass. They cover imported FTS5 tables, a repeated key
and a paused fleet. With the flag, 500 of 500 cells of a killed cluster of 0.3.0 also opened as they were.

**H10 is slower.** Two of three nodes are killed on a store that serves 25 requests a second, and all cells must be served within 180 s. The first run passed after 156 s, where [100 s was last recorded](recovery-on-a-store-that-queues.md).
So both versions were then run side by side, six times each. The script looks every 20 s or so.

| build | seconds until every cell was served | median |
| --- | --- | --- |
| 0.3.0 | 96, 97, 99, 115, 164, over 180 | 107 |
| 0.4.0 | 115, 136, 140, 156, 156, over 180 | 148 |

The two failures differ. On 0.3.0 the store's queue grew to 21 s. On 0.4.0 it never passed 4 s, and the recovery had not ended. The store's rate sets the pace, and both versions shared the machine's load.
The likely cause is [the extra GET and PUT for each range](positions-for-late-facts.md). The requests were not counted, and nothing was changed.

They were [counted later, and cut](a-gauge-of-the-store.md).
