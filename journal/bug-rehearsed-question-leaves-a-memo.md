# A trial's question left a stub in a live cell's memos

An independent tester of the gate's fixes (a model) had `OnAsk` keep another service's rate in a `Memo`, and stub the call when `Rehearsing`. After a deploy, even a held one, a confirmed write saved the stub. No release had this bug.

[An earlier fix](bug-trials-question-runs-live.md) made `Rehearsing` true in the real cell, but the question still shared the memos of that cell's readers.
It now gets memos that last only for the question. The cost is that each such question loads its values again.

`TestARehearsedQuestionLeavesNoMemo` shows it.
