# A dated question's answer went to another release's question

An independent tester of the gate's fixes (a model) put the time into a question. A release that asked for the stock in place of the price got the price's answer, passed, and charged 7 for 100.
A sound release that added a question got that answer too, and was held. No release of Sluice had this bug.

[An earlier fix](bug-trials-question-runs-live.md) let such an answer stand for any one question to the same cell, in all runs of a sample.
It now stands in only while one process repeats one event, and is then dropped. So each release gets the real answer to its own words.

Two cases that could still mislead are refused. If two questions to one cell vary, or one that seemed to vary comes again, only exact answers count from then on.
A trial that so runs out of questions leaves its route unfinished. One that asked several at once used to count as tried.

Undoing the earlier fix would have held every release of an app with a dated question. A run that waits for its answer would need no guess, but needs a new exchange between releases.

The real cell is now asked in each run, and an answer that changes between runs is noise. A route with two varying questions to one cell then put up to 256 for each trial, and held the release.
Two such questions are now told apart by their words that have no digit. Their order would not do, since an app may ask from several goroutines, or in the order of a map.
Two that differ only in numbers are still refused. That is GATE12 in the known issues.

`TestEachRunPutsItsOwnDatedQuestionAsARehearsal`, `TestAnAnswerStandsInOnlyWhereThatIsUnambiguous` and `TestARouteThatAsksTooMuchIsUntried` show it. The first replaces a test that required one question for all three runs.

## Still open: a varying order

An independent tester of the comparison (a model) found that two dated questions with different words left a sound release unfinished in 3 of 4 dry runs, if their order varies (GATE12, `dated_questions_in_any_order.py`).
By reading, while only one is marked as varying, its answer goes to either. Before the fix, no two such questions could be compared, so the fix stays.
