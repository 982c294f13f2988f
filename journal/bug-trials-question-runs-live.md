# A trial's question ran as a real one, up to 256 times

An independent tester of the gate (a model) found that a dry run made `OnAsk` call another service, although the app checked `sluice.Rehearsing`. A question with the time in it was put 256 times, and its route was not compared.

The real cell answers a trial's question, and `Rehearsing` asked only whether the cell was a copy. It now also asks who caused the work.

A sealed run ends at a question that it has no answer to, and runs again with the answer. A dated question never matched. If a run now uses none of the answers that were just got for it, each of those stands for one other question to the same cell.
Giving up at that point would have been simpler, but would leave the route uncompared. The cost is that a change in such a question's words is not seen.

Both halves brought new bugs, since mended: [one in memos](bug-rehearsed-question-leaves-a-memo.md), and [that cost](bug-dated-question-hides-a-wrong-one.md).

`TestEachRunPutsItsOwnDatedQuestionAsARehearsal` shows both.
